#pragma once

#include <algorithm>
#include <thread>

#include "node/runtime/reactor.h"

namespace holdfast::core {

// Notices a computing thread on the same core. After a yield, that keeps the core for a whole time
// slice, whereas a sleeping rank would have been woken at once. So polling then rests, for long
// enough to make the loss negligible.
//
// A busy rank on the core also makes a few yields slow. Resting for those halves the speed of a job
// with two ranks a core (journal/small-calls.md), so slow yields must take most of the time.
class YieldJudge {
 public:
  [[nodiscard]] bool is_resting(Time now) const { return now < rest_until_; }

  void note(Duration took, Time now) {
    if (took <= kSlowYield) {
      lost_ -= std::min(lost_, kSlowPerQuick * took);
      return;
    }
    // One long stop of the whole process, or of its virtual core, is not evidence enough.
    lost_ = std::min(lost_ + std::min(took, kMostLost / 4), kMostLost);
    if (lost_ == kMostLost) rest_until_ = now + std::min(kRestFactor * took, kLongestRest);
  }

 private:
  static constexpr Duration kSlowYield = 1ms;
  static constexpr int kSlowPerQuick = 8;
  static constexpr Duration kMostLost = 20ms;
  static constexpr Duration kLongestRest = 1s;
  static constexpr int kRestFactor = 50;

  Duration lost_{};  // Only quick yields reduce it, so after a rest one slow yield begins the next.
  Time rest_until_;
};

// Polls for a moment instead of sleeping, as going to sleep and being woken costs twice what a
// message does. It yields between polls, so ranks that share a core take turns.
class BusyPoller {
 public:
  [[nodiscard]] bool is_resting(Time now) const { return judge_.is_resting(now); }

  // Returns with `events` empty if nothing came.
  void spin(const Reactor& reactor, Reactor::Events& events) {
    Time now = read_clock();
    const Time end = now + kLongest;
    // A rank that always finds events would otherwise keep the core for a whole time slice.
    if (now - yielded_ > kLongestTurn) now = yield(now);
    do {
      reactor.wait(events, false);
      if (events.count > 0) return;
      now = yield(now);
    } while (now < end);
  }

 private:
  static constexpr Duration kLongest = 1ms;
  static constexpr Duration kLongestTurn = 100us;

  Time yield(Time before) {
    std::this_thread::yield();
    yielded_ = read_clock();
    judge_.note(yielded_ - before, yielded_);
    return yielded_;
  }

  YieldJudge judge_;
  Time yielded_;
};

}  // namespace holdfast::core
