#pragma once

#include "protocol/flow/timing.h"

namespace holdfast::core {

// The clock for conclusions from silence. It stops while this rank is overdue to run, since a rank
// that is paused or starved could not have heard anything.
class SilenceClock {
 public:
  [[nodiscard]] Time at(Time now) const { return now - stopped_ - overdue(now); }

  // The rank has run at `now`, and is due to run again at `due`.
  void on_run(Time now, Time due) {
    stopped_ += overdue(now);
    due_ = std::max(due, now);
  }

 private:
  [[nodiscard]] Duration overdue(Time now) const {
    return now - kOverdue > due_ ? now - kOverdue - due_ : Duration{};
  }

  Duration stopped_{};
  Time due_ = kNever;
};

}  // namespace holdfast::core
