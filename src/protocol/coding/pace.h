#pragma once

#include <optional>

#include "protocol/flow/timing.h"

namespace holdfast::core {

// How fast the bytes of one scatter reach their keepers.
class ScatterPace {
 public:
  explicit ScatterPace(Time began = {}) : began_(began), last_(began) {}

  void on_delivered(uint64_t bytes, Time now) {
    bytes_ += bytes;
    longest_gap_ = std::max(longest_gap_, now - last_);
    last_ = now;
  }

  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] Time last() const { return last_; }
  // How many more would arrive in that time. Nothing until enough have been timed. The longest gap
  // is left out, so that a dial or a pause is not taken for a slow link.
  [[nodiscard]] std::optional<uint64_t> bytes_in(Duration time) const {
    const Duration timed = last_ - began_ - longest_gap_;
    if (bytes_ < kLeastTimedBytes || timed < kMostQueueDelay) return std::nullopt;
    return bytes_ * time.count() / timed.count();
  }

 private:
  static constexpr uint64_t kLeastTimedBytes = uint64_t{512} << 10;

  Time began_;
  Time last_;
  Duration longest_gap_{};
  uint64_t bytes_ = 0;
};

// A sum of bytes that halves in each kHalfLife.
class RecentBytes {
 public:
  void add(uint64_t bytes, Time now) {
    sum_ = at(now) + bytes;
    halved_at_ = now - (now - halved_at_) % kHalfLife;
  }
  [[nodiscard]] uint64_t at(Time now) const {
    return sum_ >> std::clamp<int64_t>((now - halved_at_) / kHalfLife, 0, 63);
  }

 private:
  uint64_t sum_ = 0;
  Time halved_at_;
};

}  // namespace holdfast::core
