#pragma once

#include <algorithm>

#include "flow/deadlines.h"

namespace holdfast::core {

// How much sooner than usual an origin gives up on its calls. The usual margin to the promised
// bound is too small for a rank that has to queue for a processor.
class DeadlineMargin {
 public:
  // An outcome may wait this long for a processor a few times on its way to the caller.
  void note_lateness(Duration late, Time now) { raise(kWaits * late - kUsualMargin, now); }

  void note_answer() { unanswered_ -= unanswered_ / kWeight; }

  // A rank whose calls keep expiring is cut off, and the end of a cut brings the whole job's
  // backlog at once, with no late timer to warn of it. Calls still get `answers_take`, or a job
  // that is only slow would be left with no answers at all.
  void note_expiry(Duration answers_take, Time now) {
    unanswered_ += (kWhole - unanswered_) / kWeight;
    if (unanswered_ > kWhole / 4) raise(kCallDeadline - answers_take, now);
  }

  [[nodiscard]] Duration at(Time now) const { return now < until_ ? amount_ : Duration{}; }

 private:
  static constexpr Duration kUsualMargin = kPromisedBound - kCallDeadline;
  static constexpr Duration kMost = kCallDeadline - kPromisedBound / 2;
  static constexpr int kWaits = 3;
  static constexpr int kWhole = 1 << 16;
  static constexpr int kWeight = 32;

  void raise(Duration amount, Time now) {
    amount = std::min(amount, kMost);
    if (amount <= Duration{} || amount < at(now)) return;
    amount_ = amount;
    until_ = now + kPromisedBound;
  }

  int unanswered_ = 0;  // The share of recent small calls that expired, out of kWhole.
  Duration amount_{};
  Time until_ = Time::min();
};

}  // namespace holdfast::core
