#pragma once

#include <utility>

#include "flow/timing.h"

namespace holdfast::core {

// The longest of some round trips lately. A mean learns too late, and hides the answers that waited
// for TCP to resend a packet.
class FadingPeak {
 public:
  void note(Duration round_trip, Time now) {
    const Duration before = at(now);
    if (round_trip <= before) return;
    // One answer from a rank that was paused says little about the others.
    peak_ = std::min({round_trip, 2 * before + kLargestStep, kHighest});
    noted_at_ = now;
  }
  // It holds for a second beyond the next such round trip, and falls to zero in as long again.
  [[nodiscard]] Duration at(Time now) const {
    const Duration hold = kHalfLife + peak_;
    const Duration left = std::clamp(noted_at_ + 2 * hold - now, Duration::zero(), hold);
    return peak_ * left.count() / hold.count();
  }

 private:
  static constexpr Duration kLargestStep = milliseconds(150);
  static constexpr Duration kHighest = seconds(2);

  Duration peak_{};
  Time noted_at_;
};

// How long this rank has lately waited for answers that did come. On a congested network, or among
// starved peers, a fixed timeout would take slowness for failure, and every repeat or suspension
// that followed would slow the job further.
class Congestion {
 public:
  void note(Duration round_trip, Time now) { any_.note(round_trip, now); }
  // The first answer to a message that went to several nodes. If even that is slow, the cause is
  // this rank's own node, and not one slow partner.
  void note_quickest(Duration round_trip, Time now) {
    own_.note(round_trip, now);
    if (round_trip < kSlow || now - round_trip > quickest_at_ + kHalfLife) {
      slow_since_ = period_began_ = now;
      least_ = least_before_ = Duration::max();
    } else {
      if (now >= period_began_ + kStandsAfter) {
        period_began_ = now;
        least_before_ = std::exchange(least_, Duration::max());
      }
      least_ = std::min(least_, round_trip);
    }
    quickest_at_ = now;
  }

  [[nodiscard]] Duration peak(Time now) const { return any_.at(now); }
  [[nodiscard]] Duration own_peak(Time now) const { return own_.at(now); }
  // The least that a round trip has lately taken, if none has been prompt for a while. Otherwise
  // zero.
  [[nodiscard]] Duration standing_queue(Time now) const {
    if (quickest_at_ < slow_since_ + kStandsAfter) return {};
    const Duration least = std::min(least_, least_before_);
    return now < quickest_at_ + kHalfLife + least ? least : Duration::zero();
  }
  // What to add to a timeout that covers one round trip. Nothing, while answers are prompt.
  [[nodiscard]] Duration slack(Time now) const {
    return std::max(peak(now) - kOrdinary, Duration::zero());
  }

 private:
  static constexpr Duration kOrdinary = milliseconds(20);
  static constexpr Duration kSlow = 2 * kOrdinary;
  static constexpr Duration kStandsAfter = milliseconds(400);

  FadingPeak any_;
  FadingPeak own_;
  Time quickest_at_;
  Time slow_since_;
  Time period_began_;
  // In this period of kStandsAfter and the one before, so that the least follows a growing queue.
  Duration least_ = Duration::max();
  Duration least_before_ = Duration::max();
};

}  // namespace holdfast::core
