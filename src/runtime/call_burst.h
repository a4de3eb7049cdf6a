#pragma once

#include "runtime/clock.h"

namespace holdfast::core {

// Tells a burst of back-to-back calls from a lone call between computations. Within a burst the
// caller is expected back, and waking the background thread for each gap would cost more than the
// calls do.
class CallBurst {
 public:
  void enter(Time now) {
    if (now - left_ > std::max(kShortAbsence, linger())) began_ = now;
    entered_ = now;
  }
  void leave(Time now) {
    // One long wait says nothing about what the caller does next.
    if (now - entered_ > kLongCall) began_ = now;
    left_ = now;
  }

  // How long the sockets may go unwatched after the caller leaves: a small share of the burst so
  // far.
  [[nodiscard]] Duration linger() const {
    const Duration share = (entered_ - began_) / 8;
    return share < kShortAbsence ? Duration{} : std::min(share, kLongestLinger);
  }
  // Whether a caller is in a burst, and its answer should be moments away.
  [[nodiscard]] bool is_hurried(Time now) const {
    return linger() > 0s && now - entered_ < kLongCall;
  }

 private:
  static constexpr Duration kShortAbsence = 100us;
  static constexpr Duration kLongestLinger = 4ms;
  static constexpr Duration kLongCall = 5ms;

  Time began_;
  Time entered_;
  Time left_;
};

}  // namespace holdfast::core
