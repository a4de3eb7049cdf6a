#pragma once

#include "flow/timing.h"

namespace holdfast::core {

// The longest that this rank has lately waited for an answer that did come: a fading peak of round
// trips. On a congested network, or among starved peers, a fixed timeout would take slowness for
// failure, and every repeat or suspension that followed would slow the job further. A mean learns
// too late, and hides the answers that waited for TCP to resend a packet.
class Congestion {
 public:
  void note(Duration round_trip, Time now) {
    const Duration before = peak(now);
    if (round_trip <= before) return;
    // One answer from a rank that was paused says little about the others.
    peak_ = std::min({round_trip, 2 * before + kLargestStep, kHighestPeak});
    noted_at_ = now;
  }

  [[nodiscard]] Duration peak(Time now) const { return faded(peak_, now - noted_at_, kHalfLife); }
  // What to add to a timeout that covers one round trip. Nothing, while answers are prompt.
  [[nodiscard]] Duration slack(Time now) const {
    return std::max(peak(now) - kOrdinary, Duration::zero());
  }

 private:
  static constexpr Duration kOrdinary = milliseconds(20);
  static constexpr Duration kLargestStep = milliseconds(150);
  static constexpr Duration kHighestPeak = seconds(2);

  Duration peak_{};
  Time noted_at_;
};

}  // namespace holdfast::core
