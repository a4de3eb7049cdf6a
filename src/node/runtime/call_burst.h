#pragma once

#include "node/runtime/clock.h"

namespace holdfast::core {

// Guesses from a caller's last visits to the loop what it will do next. journal/wake-ups.md has
// what each rule saves.
//
// A stay is a series of visits with no computation between them. The caller is then expected back,
// and waking the background thread for each gap would cost more than the calls do. A burst is the
// end of a stay in which no visit has had to wait for long. A stay is slow if its visits take
// milliseconds on average, as when the caller collects a few dozen answers a second.
class CallBurst {
 public:
  void enter(Time now) {
    if (now - left_ > std::max(kShortAbsence, burst_linger())) burst_began_ = now;
    if (now - left_ > std::max(kLongestStayLinger, burst_linger())) stay_ = {now};
    entered_ = now;
  }
  void leave(Time now) {
    if (now - entered_ > kLongCall) burst_began_ = now;
    stay_.visits = std::min(stay_.visits + 1, kVisitsAveraged);
    const Duration visit = std::min(now - entered_, kLongestVisitCounted);
    stay_.mean_visit += (visit - stay_.mean_visit) / stay_.visits;
    left_ = now;
  }

  // A busy caller has some long visits too. Treating it as slow after each costs it a quarter of
  // its rate.
  [[nodiscard]] bool is_slow() const { return stay_.mean_visit > kSlowMeanVisit; }

  // How long the sockets may go unwatched after the caller leaves: a small share of the burst or
  // the slow stay before its last visit. One long wait says nothing about what comes next.
  [[nodiscard]] Duration linger() const {
    if (!is_slow()) return burst_linger();
    return std::max(burst_linger(), share_since(stay_.began, 32, kLongestStayLinger));
  }
  // Whether a caller is in a burst, and its answer should be moments away. A few slow calls that
  // happen to begin or end close together are no burst.
  [[nodiscard]] bool is_hurried(Time now) const {
    return !is_slow() && burst_linger() > 0s && now - entered_ < kLongCall;
  }

 private:
  static constexpr Duration kShortAbsence = 100us;
  static constexpr Duration kLongestStayLinger = 500us;
  static constexpr Duration kLongestBurstLinger = 4ms;
  static constexpr Duration kLongCall = 5ms;
  static constexpr Duration kSlowMeanVisit = 2ms;
  static constexpr Duration kLongestVisitCounted = 20ms;
  static constexpr int kVisitsAveraged = 32;

  struct Stay {
    Time began;
    int visits = 0;
    Duration mean_visit{};
  };

  [[nodiscard]] Duration share_since(Time began, int parts, Duration most) const {
    const Duration share = (entered_ - began) / parts;
    return share < kShortAbsence ? Duration{} : std::min(share, most);
  }
  [[nodiscard]] Duration burst_linger() const {
    return share_since(burst_began_, 8, kLongestBurstLinger);
  }

  Stay stay_;
  Time burst_began_;
  Time entered_;
  Time left_;
};

}  // namespace holdfast::core
