#pragma once

#include "runtime/clock.h"

namespace holdfast::core {

// Guesses from a caller's last visits to the loop what it will do next. journal/wake-ups.md has
// what each rule saves.
//
// A stay is a series of visits with no computation between them. The caller is then expected back,
// and waking the background thread for each gap would cost more than the calls do. A burst is the
// end of a stay in which no visit has had to wait for long.
class CallBurst {
 public:
  void enter(Time now) {
    if (now - left_ > std::max(kShortAbsence, burst_linger())) begin_burst(now);
    if (now - left_ > std::max(kLongestStayLinger, burst_linger())) stay_began_ = now;
    entered_ = now;
    ++visits_;
  }
  void leave(Time now) {
    if (now - entered_ > kLongCall) begin_burst(now);
    left_ = now;
  }

  // How long the sockets may go unwatched after the caller leaves: a small share of the burst or
  // the stay before its last visit. One long wait says nothing about what the caller does next.
  [[nodiscard]] Duration linger() const {
    return std::max(burst_linger(), share_since(stay_began_, 32, kLongestStayLinger));
  }
  // Whether a caller is in a burst, and its answer should be moments away. A few slow calls that
  // happen to begin or end close together are no burst.
  [[nodiscard]] bool is_hurried(Time now) const {
    return visits_ >= kLeastVisits && burst_linger() > 0s && now - entered_ < kLongCall;
  }

 private:
  static constexpr Duration kShortAbsence = 100us;
  static constexpr Duration kLongestStayLinger = 500us;
  static constexpr Duration kLongestBurstLinger = 4ms;
  static constexpr Duration kLongCall = 5ms;
  static constexpr uint64_t kLeastVisits = 16;

  void begin_burst(Time now) {
    burst_began_ = now;
    visits_ = 0;
  }
  [[nodiscard]] Duration share_since(Time began, int parts, Duration most) const {
    const Duration share = (entered_ - began) / parts;
    return share < kShortAbsence ? Duration{} : std::min(share, most);
  }
  [[nodiscard]] Duration burst_linger() const {
    return share_since(burst_began_, 8, kLongestBurstLinger);
  }

  Time stay_began_;
  Time burst_began_;
  uint64_t visits_ = 0;  // In the burst.
  Time entered_;
  Time left_;
};

}  // namespace holdfast::core
