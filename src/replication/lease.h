#pragma once

#include "base/types.h"

namespace holdfast::core {

// A confirmation that stays good for a while, for jobs that choose to trust their clocks. It is
// counted from when its round began, so it ends before any follower's promise does.
class Lease {
 public:
  // Just under the silence that suspends a rank, so that a silent failure stalls no longer.
  static constexpr Duration kLength = std::chrono::milliseconds(250);
  // How long a follower keeps a later primary waiting. The margin is for clock rates.
  static constexpr Duration kPromise = kLength + kLength / 10;

  void on_round_begun(uint64_t round, Time now) {
    if (asked_round_ != 0) return;
    asked_round_ = round;
    asked_at_ = now;
  }

  void on_confirmed(uint64_t round) {
    if (asked_round_ == 0 || round < asked_round_) return;
    ends_ = asked_at_ + kLength;
    asked_round_ = 0;
  }

  [[nodiscard]] bool holds(Time now) const { return now < ends_; }
  [[nodiscard]] bool wants_renewal(Time now) const {
    return asked_round_ == 0 && now + kLength / 2 >= ends_;
  }

 private:
  uint64_t asked_round_ = 0;
  Time asked_at_;
  Time ends_ = Time::min();
};

}  // namespace holdfast::core
