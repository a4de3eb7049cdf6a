#pragma once

#include "flow/timing.h"

namespace holdfast::core {

// How late this rank's timers have lately run, for want of a processor.
class Lateness {
 public:
  static constexpr Duration kHarmless = milliseconds(4);

  void note(Duration late, Time now) {
    // A longer gap says that the rank was stopped, not that it is short of processor time.
    late = std::min(late, kCallDeadline / 2);
    usual_ += (std::min(late, 2 * usual_ + kLeastQueueDelay) - usual_) / 8;
    if (late <= at(now)) return;
    worst_ = late;
    noted_at_ = now;
  }

  // What a wake-up costs as a rule. One bad moment hardly moves it.
  [[nodiscard]] Duration usual() const { return usual_; }
  // The worst. It holds for a second, is half as much then, and halves in each further one.
  [[nodiscard]] Duration at(Time now) const {
    const Duration age = now - noted_at_;
    if (age < kHalfLife) return worst_;
    const Duration left = halved(worst_, age, kHalfLife);
    return left - left * (age % kHalfLife).count() / (2 * kHalfLife.count());
  }
  // What a wake-up costs a rank that moves blocks. The kernel serves a rank that mostly sleeps at
  // once, so its usual wait is far shorter. One bad moment does not count here either.
  [[nodiscard]] Duration when_busy(Time now) const {
    return std::clamp(at(now), usual_, 8 * usual_);
  }
  [[nodiscard]] Duration shortage(Time now) const {
    return std::max(when_busy(now) - kHarmless, Duration{});
  }
  [[nodiscard]] bool is_short_of_processors(Time now) const { return when_busy(now) > kHarmless; }
  // An outcome may wait for a processor three times on its way to the caller, then for the lock.
  [[nodiscard]] Duration to_reach_caller(Time now) const { return 3 * at(now) + when_busy(now); }

 private:
  Duration usual_{};
  Duration worst_{};
  Time noted_at_;
};

}  // namespace holdfast::core
