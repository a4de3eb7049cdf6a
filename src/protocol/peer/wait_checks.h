#pragma once

#include <absl/container/btree_map.h>

#include <bit>
#include <deque>
#include <optional>

#include "protocol/pacing/call_cost.h"
#include "wire/request_messages.h"

namespace holdfast::core {

// Paces the checks on a rank's waits, so that any number of them leaves the links to other calls.
//
// A wait that has heard "not yet" is held by its primary, outside every window. Whenever it is in
// doubt, after its hold, a view or a lost link, it is checked by an ordinary read, and only that
// read's answer has it held again. A few checks at a time queue for admission, and the others here.
// See journal/bugs/104-idle-waits-storm.md.
class WaitChecks {
 public:
  void on_begun(size_t key_bytes) {
    ++waits_;
    bytes_ += kMessageBytes + key_bytes;
  }
  void on_ended(size_t key_bytes) {
    --waits_;
    bytes_ -= kMessageBytes + key_bytes;
  }
  [[nodiscard]] size_t waits() const { return waits_; }

  // For a held wait's answer, as one write may wake them all. A larger one is fetched by a check.
  [[nodiscard]] uint32_t credit() const {
    return static_cast<uint32_t>(
        std::clamp(kWakeBytes / waits_, kLeastCredit, kLargeValueBytes - 1));
  }

  // As in Request. It is a power of two, as hops merge only waits with the same.
  // It grows with a wait's age, as a wait that is cancelled stays at its primary until it is over.
  [[nodiscard]] uint8_t hold(Duration age, Duration time_left) const {
    const auto most = std::min<uint64_t>(std::min(age, time_left) / kWaitHold, kLongestHold);
    return static_cast<uint8_t>(std::bit_ceil(std::min(bytes_ / kBytesPerHold, most)));
  }

  void add(RangeId range, uint64_t number) { lines_[range].waiting.push_back(number); }
  // The next wait whose check may queue for admission, if any. on_dequeued must follow for it.
  std::optional<uint64_t> take(RangeId range) {
    const auto found = lines_.find(range);
    if (found == lines_.end()) return std::nullopt;
    Line& line = found->second;
    if (line.waiting.empty() && line.queued == 0) {
      lines_.erase(found);
      return std::nullopt;
    }
    if (line.waiting.empty() || line.queued > kMostQueued / lines_.size()) return std::nullopt;
    ++line.queued;
    const uint64_t number = line.waiting.front();
    line.waiting.pop_front();
    return number;
  }
  void on_dequeued(RangeId range) { --lines_.at(range).queued; }

 private:
  static constexpr uint64_t kBytesPerHold = uint64_t{64} << 10;
  static constexpr size_t kWakeBytes = size_t{256} << 10;
  static constexpr size_t kLeastCredit = 64;
  static constexpr size_t kMostQueued = 16;  // And one for each range.

  // One for each range, so that a silent one holds up no other.
  struct Line {
    std::deque<uint64_t> waiting;
    size_t queued = 0;
  };

  size_t waits_ = 0;
  uint64_t bytes_ = 0;
  absl::btree_map<RangeId, Line> lines_;
};

}  // namespace holdfast::core
