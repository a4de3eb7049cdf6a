#pragma once

#include "protocol/flow/timing.h"
#include "protocol/membership/context.h"

namespace holdfast::core {

// Holding back an inquiry delays the news of a real fault. So it is done only where the restraint
// is long, which means that the inquiry would take a good part of a second's packets.
constexpr Duration restraint_of_inquiry(Duration restraint) {
  return std::max(2 * restraint - Congestion::kMostRestraint, Duration::zero());
}

// Lengthens the detector's timeouts while silence is more likely to mean slowness than failure.
// The two ranks concerned have a say, each by its own round trips and its own late timers, so
// trouble in one place does not slow detection in another.
class DetectorTimeouts {
 public:
  explicit DetectorTimeouts(const Context& context) : context_(context) {}

  // Whether a timer ran so `late` that what this rank has not heard proves nothing.
  [[nodiscard]] bool was_absent(Duration late) const { return late > kOverdue + slack(); }

  // What this rank asks its watchers to allow it.
  [[nodiscard]] Duration own_slack() const {
    return beyond_allowance(std::max(own_peak(), lateness()));
  }

  // What to add to each step of an inquiry into a rank that has `asked` for so much.
  [[nodiscard]] Duration slack(Duration asked = {}) const {
    return std::max({asked, beyond_allowance(own_peak()), lateness() - kOrdinaryLateness});
  }

  // The same for a step that needs an answer, which may be as slow as any has lately been.
  [[nodiscard]] Duration slack_for_answer(Duration asked) const {
    return slack(std::max(asked, beyond_allowance(context_.congestion.peak(context_.now))));
  }

 private:
  static constexpr Duration kOrdinaryLateness = milliseconds(15);
  static constexpr Duration kMostLateness = milliseconds(415);
  static constexpr Duration kAllowance = milliseconds(50);  // The plain timeouts cover this much.

  static Duration beyond_allowance(Duration delay) {
    return std::max(delay - kAllowance, Duration::zero());
  }
  [[nodiscard]] Duration own_peak() const { return context_.congestion.own_peak(context_.now); }
  [[nodiscard]] Duration lateness() const {
    return std::min(context_.lateness.at(context_.now), kMostLateness);
  }

  const Context& context_;
};

}  // namespace holdfast::core
