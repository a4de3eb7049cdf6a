#pragma once

#include <algorithm>
#include <optional>

#include "protocol/flow/deadlines.h"

namespace holdfast::core {

// What a gateway knows of whether a guest still runs. A packet alone proves nothing, as it may have
// lain in a socket through a pause or a cut. Either of two things does:
// - A recent date on it, by the gateway's clock. That costs no round trip.
// - An answer to a question, with no gap in the guest's packets since it was asked. That holds
//   however long the queue on the guest's link is.
class GuestPresence {
 public:
  static constexpr Duration kLongestGap = kPromisedBound / 2;

  // Call it for every packet, before the next two.
  void on_packet(Time now) {
    if (now > heard_at_ + kLongestGap) {
      has_answered_ = false;
      asked_at_.reset();
    }
    heard_at_ = now;
    if (has_answered_) alive_at_ = now;
  }
  void on_date(Time sent_at, Time now) {
    if (sent_at <= now + kMostClockDrift) alive_at_ = std::max(alive_at_, std::min(sent_at, now));
  }
  void on_answer(Time asked_at, Time now) {
    if (asked_at != asked_at_) return;
    has_answered_ = true;
    alive_at_ = now;
  }

  // Returns whether to ask the guest now, which it then takes as done.
  bool should_ask(Time now) {
    if (is_present(now) || asked_at_) return false;
    asked_at_ = now;
    return true;
  }

  [[nodiscard]] bool is_present(Time now) const { return now <= alive_at_ + kLongestGap; }
  // A guest that has calls under way and is not known to run by then may have died.
  [[nodiscard]] Time missing_at() const { return alive_at_ + kPromisedBound; }

 private:
  static constexpr Duration kMostClockDrift = kLongestGap / 10;

  Time heard_at_ = Time::min();
  Time alive_at_ = Time::min();
  std::optional<Time> asked_at_;  // Since the last gap.
  bool has_answered_ = false;
};

}  // namespace holdfast::core
