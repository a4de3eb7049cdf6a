#pragma once

#include "flow/timing.h"

namespace holdfast::core {

// How long this rank has lately waited for answers that did come. On a congested network, or among
// starved peers, a fixed timeout would take slowness for failure, and every repeat or suspension
// that followed would slow the job further.
class Congestion {
 public:
  void note(Duration round_trip, Time now) {
    const Duration mean = mean_at(now);
    // One slow answer, as from a rank that was paused, says little about the others.
    mean_ = mean + (std::min(round_trip, kSpread * mean + kLargestStep) - mean) / kWeight;
    noted_at_ = now;
  }

  // What to add to a timeout that covers one round trip. Nothing, while answers are prompt.
  [[nodiscard]] Duration slack(Time now) const {
    return std::clamp(mean_at(now) - kOrdinary, Duration::zero(), kMostSlack);
  }

 private:
  static constexpr int kWeight = 8;
  static constexpr int kSpread = 4;
  static constexpr Duration kOrdinary = milliseconds(8);
  static constexpr Duration kLargestStep = milliseconds(50);
  static constexpr Duration kMostSlack = seconds(2);

  [[nodiscard]] Duration mean_at(Time now) const {
    return halved(mean_, now - noted_at_, 2 * kHalfLife);
  }

  Duration mean_{};
  Time noted_at_;
};

}  // namespace holdfast::core
