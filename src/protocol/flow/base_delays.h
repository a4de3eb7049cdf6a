#pragma once

#include <array>

#include "protocol/flow/timing.h"

namespace holdfast::core {

// The least delay that each path has lately had. That much is distance, and no queue.
class BaseDelays {
 public:
  // Any number. Paths share a few places, so that each place has samples from quiet moments.
  using Path = uint32_t;

  // `round_trip` is the least to another node, or 0 while that is not known. It must outlive this.
  explicit BaseDelays(const Duration& round_trip = kUnknown) : round_trip_(round_trip) {}

  // Unlike a base, it is measured before any load, so no queue is part of it.
  [[nodiscard]] Duration round_trip() const { return std::min(round_trip_, kMostQueueDelay); }

  // Returns the path's base.
  Duration note(Path path, Duration delay, Time now) {
    Base& base = bases_[path % bases_.size()];
    if (now - base.since >= kMemory) base = {base.newer, Duration::max(), now};
    base.newer = std::min(base.newer, delay);
    base.least = std::min(base.least, delay);
    return std::min(base.least, kLongest);
  }

 private:
  static constexpr Duration kUnknown{};
  // A path that has become longer is known as such after one or two of these.
  static constexpr Duration kMemory = seconds(10);
  // A rank that starts amid an overload never sees an empty queue.
  static constexpr Duration kLongest = 2 * kMostQueueDelay;

  struct Base {
    Duration least = Duration::max();
    Duration newer = Duration::max();  // The least from `since` on.
    Time since;
  };

  const Duration& round_trip_;
  std::array<Base, 64> bases_;
};

}  // namespace holdfast::core
