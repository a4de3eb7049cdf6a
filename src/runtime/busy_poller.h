#pragma once

#include <thread>

#include "runtime/reactor.h"

namespace holdfast::core {

// Polls for a moment instead of sleeping, as going to sleep and being woken costs twice what a
// message does. It yields between polls, so ranks that share a core take turns.
class BusyPoller {
 public:
  [[nodiscard]] bool is_resting(Time now) const { return now < rest_until_; }

  // Returns with `events` empty if nothing came.
  void spin(const Reactor& reactor, Reactor::Events& events) {
    Time now = read_clock();
    for (const Time end = now + kLongest; now < end;) {
      reactor.wait(events, false);
      if (events.count > 0) return;
      std::this_thread::yield();
      const Time before = std::exchange(now, read_clock());
      // After a yield, a thread that computes keeps the core for a whole time slice, whereas a
      // sleeping thread would have been woken at once. Stop polling for long enough to make that
      // loss negligible.
      if (now - before > kSlowYield)
        rest_until_ = now + std::min(kRestFactor * (now - before), kLongestRest);
    }
  }

 private:
  static constexpr Duration kLongest = 1ms;
  static constexpr Duration kSlowYield = 1ms;
  static constexpr Duration kLongestRest = 1s;
  static constexpr int kRestFactor = 50;

  Time rest_until_;
};

}  // namespace holdfast::core
