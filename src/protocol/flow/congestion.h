#pragma once

#include <utility>

#include "protocol/flow/timing.h"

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

// The shortest of some round trips of the last 2 to 4 s, or of the last that were made. A queue
// drains now and then while its senders give way to it, so what is left is not of their making.
class RecentLeast {
 public:
  void note(Duration round_trip, Time now) {
    if (now >= period_ends_) {
      before_ = now < period_ends_ + kPromisedBound ? least_ : round_trip;
      least_ = round_trip;
      period_ends_ = now + kPromisedBound;
    }
    least_ = std::min(least_, round_trip);
  }
  [[nodiscard]] Duration value() const { return std::min(least_, before_); }

 private:
  Duration least_{};
  Duration before_{};
  Time period_ends_ = Time::min();
};

// How long this rank has lately waited for answers that did come. On a congested network, or among
// starved peers, a fixed timeout would take slowness for failure, and every repeat or suspension
// that followed would slow the job further.
class Congestion {
 public:
  // A failure in an overload must still be acted on within 2 s.
  static constexpr Duration kMostRestraint = milliseconds(600);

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

  // A later answer to such a message. It has as a rule crossed the links between domains.
  void note_further(Duration round_trip, Time now) { further_.note(round_trip, now); }

  // Any message, which took about so many packets.
  void note_arrival(uint32_t packets, Time now) {
    if (now >= count_ends_) {
      counted_before_ = now < count_ends_ + seconds(1) ? counted_ : 0;
      counted_ = 0;
      count_ends_ = now + seconds(1);
    }
    counted_ += packets;
  }

  [[nodiscard]] uint32_t packets_a_second() const { return std::max(counted_, counted_before_); }
  [[nodiscard]] Duration peak(Time now) const { return any_.at(now); }
  // Whether a round trip has lately queued for longer than any window aims for.
  [[nodiscard]] bool is_heavy(Time now) const { return peak(now) > 2 * kMostQueueDelay; }
  // The part of peak() that a lasting delay explains, with its jitter. A longer delay fails calls,
  // whatever its cause, so nothing should add to it.
  [[nodiscard]] Duration lasting_delay() const { return std::min(2 * further_.value(), kHoldUp); }
  [[nodiscard]] Duration own_peak(Time now) const { return own_.at(now); }
  // The least that a round trip has lately taken, if none has been prompt for a while. Otherwise
  // zero.
  [[nodiscard]] Duration standing_queue(Time now) const {
    if (quickest_at_ < slow_since_ + kStandsAfter) return {};
    const Duration least = std::min(least_, least_before_);
    return now < quickest_at_ + kHalfLife + least ? least : Duration::zero();
  }
  // What to add to a timeout that covers one round trip. Nothing, while answers are prompt.
  [[nodiscard]] Duration slack(Time now) const { return beyond_ordinary(peak(now)); }
  // How long to bear a delay before spending messages on it, such as an inquiry or a repeat. After
  // a slow `round_trip` the link may be full, and if every rank then sent a few, they would keep it
  // so. It is short on a link that is known to carry many packets, where a few more do no harm.
  [[nodiscard]] Duration restraint(Duration round_trip) const {
    const Duration to_carry =
        Duration(seconds(kPacketsOfInquiry)) / std::max(packets_a_second(), 1U);
    return std::min({kSlacksBorne * beyond_ordinary(round_trip), to_carry, kMostRestraint});
  }

 private:
  static constexpr Duration kOrdinary = milliseconds(20);
  static constexpr Duration kSlow = 2 * kOrdinary;
  static constexpr Duration kStandsAfter = milliseconds(400);
  static constexpr int kPacketsOfInquiry = 40;  // With answers, acknowledgements and TCP's repeats.
  // A growing queue is far longer than the last answer showed.
  static constexpr int kSlacksBorne = 6;

  static Duration beyond_ordinary(Duration round_trip) {
    return std::max(round_trip - kOrdinary, Duration::zero());
  }

  FadingPeak any_;
  FadingPeak own_;
  RecentLeast further_;
  Time quickest_at_;
  Time slow_since_;
  Time period_began_;
  // In this period of kStandsAfter and the one before, so that the least follows a growing queue.
  Duration least_ = Duration::max();
  Duration least_before_ = Duration::max();
  Time count_ends_;
  uint32_t counted_ = 0;  // In the second that ends then.
  uint32_t counted_before_ = 0;
};

}  // namespace holdfast::core
