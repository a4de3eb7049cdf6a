#pragma once

#include <deque>

#include "flow/deadlines.h"
#include "guest/link_credit.h"
#include "wire/packet.h"

namespace holdfast::core {

// A guest's small calls, or those with a large value or answer: which wait, and how much of the
// others its gateway has.
class GuestLane {
 public:
  // Large calls overlap, but only so far that none waits longer than this for the others.
  static constexpr Duration kLongWait = kCallDeadline / 4;

  explicit GuestLane(bool is_large) : is_large_(is_large) {}

  [[nodiscard]] bool has_room(uint64_t bytes, Time now) const {
    const uint64_t limit =
        is_large_ ? std::min(window_.size(now, kLongWait), kMaxValueBytes / 2) : kGuestAllowance;
    return sent_bytes_ == 0 || sent_bytes_ + bytes <= limit;
  }
  // What a call should have left, out of `limit`. A new one always has it, and so keeps this true.
  [[nodiscard]] Duration time_needed(Duration limit) const {
    return std::min(std::max(usual_ * 3 / 2, kLeastTimeLeft), limit * 3 / 4);
  }

  void on_sent(uint64_t bytes) { sent_bytes_ += bytes; }
  void on_ended(uint64_t bytes, Time sent, Time now, bool answered) {
    sent_bytes_ -= bytes;
    usual_ = (usual_ + (now - sent)) / 2;
    if (is_large_ && answered) window_.note_finished(bytes, now, kLongWait);
  }

  std::deque<CallId> waiting;

 private:
  bool is_large_;
  uint64_t sent_bytes_ = 0;
  RateWindow window_;
  Duration usual_{};
};

}  // namespace holdfast::core
