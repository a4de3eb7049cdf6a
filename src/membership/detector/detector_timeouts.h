#pragma once

#include "flow/timing.h"
#include "membership/context.h"
#include "membership/detector/wariness.h"

namespace holdfast::core {

// Lengthens the detector's timeouts while silence is more likely to mean slowness than failure.
// The two ranks concerned have a say, each by its own round trips and its own late timers, so
// trouble in one place does not slow detection in another. Only a series of suspensions does.
class DetectorTimeouts {
 public:
  explicit DetectorTimeouts(const Context& context) : context_(context) {}

  void on_view(const ViewNews& news) { wariness_.on_view(news); }
  [[nodiscard]] Duration wariness(Rank suspect) const { return wariness_.about(suspect); }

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

  // The same for the verdict, which also allows for slow answers from anywhere. Where few probes
  // vouch for the silence, they may all be waiting for TCP to resend a packet.
  [[nodiscard]] Duration slack_for_verdict(Duration asked, bool many_probes) const {
    const Duration anywhere = beyond_allowance(context_.congestion.peak(context_.now));
    return (many_probes ? 1 : 3) * slack(std::max(asked, anywhere));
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
  Wariness wariness_{context_};
};

}  // namespace holdfast::core
