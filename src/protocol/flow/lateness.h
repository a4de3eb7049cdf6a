#pragma once

#include "protocol/flow/timing.h"

namespace holdfast::core {

// How late this rank's timers have lately run, for want of a processor. That includes time which a
// virtual machine loses to its host, though no count of the kernel's shows it.
class Lateness {
 public:
  static constexpr Duration kHarmless = milliseconds(4);

  void note(Duration late, Time now) {
    // A longer gap says that the rank was stopped, not that it is short of processor time.
    late = std::min(late, kCallDeadline / 2);
    usual_ += (std::min(late, 2 * usual_ + kLeastQueueDelay) - usual_) / 8;
    if (const Duration before = recurring(now); late > before) {
      recurring_ = std::min(late, 2 * before + kFirstRecurring);
      recurred_at_ = now;
    }
    if (late <= at(now)) return;
    worst_ = late;
    noted_at_ = now;
  }

  // What a wake-up costs as a rule. One bad moment hardly moves it.
  [[nodiscard]] Duration usual() const { return usual_; }
  // The worst. It holds for a second, is half as much then, and halves in each further one.
  [[nodiscard]] Duration at(Time now) const { return faded(worst_, now - noted_at_, kHalfLife); }
  // What a wake-up costs a rank that moves blocks. The kernel serves a rank that mostly sleeps at
  // once, so its usual wait is far shorter. One bad moment does not count here either.
  [[nodiscard]] Duration when_busy(Time now) const {
    return std::clamp(at(now), usual_, 8 * usual_);
  }
  [[nodiscard]] Duration shortage(Time now) const {
    return std::max(when_busy(now) - kHarmless, Duration{});
  }
  [[nodiscard]] bool is_short_of_processors(Time now) const { return when_busy(now) > kHarmless; }
  // How long before kCallDeadline a call must end, for its caller to have the outcome within the
  // promised bound. If that is negative, a write that has been sent may end so much later. An
  // outcome may wait for a processor three times on its way, and then for the lock, and is
  // `behind_others` for so long.
  [[nodiscard]] Duration margin(Time now, Duration behind_others = {}) const {
    const Duration needed = 3 * std::max(at(now), recurring(now)) + when_busy(now) + behind_others;
    return std::clamp(needed + kSpare - (kPromisedBound - kCallDeadline), -kWriteGrace,
                      kWidestMargin);
  }

 private:
  static constexpr Duration kSpare = kPromisedBound / 20;
  static constexpr Duration kWidestMargin = kCallDeadline - kPromisedBound / 2;
  static constexpr Duration kFirstRecurring = milliseconds(25);  // So one pause costs no margin.

  static Duration faded(Duration peak, Duration age, Duration half_life) {
    if (age < half_life) return peak;
    const Duration left = halved(peak, age, half_life);
    return left - left * (age % half_life).count() / (2 * half_life.count());
  }
  // The worst of the delays that keep coming. The next may strike after many quiet seconds.
  [[nodiscard]] Duration recurring(Time now) const {
    return faded(recurring_, now - recurred_at_, kExpectedBack / 2);
  }

  Duration recurring_{};
  Time recurred_at_;
  Duration usual_{};
  Duration worst_{};
  Time noted_at_;
};

}  // namespace holdfast::core
