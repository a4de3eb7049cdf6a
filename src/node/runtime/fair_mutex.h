#pragma once

#include <mutex>

#include "node/runtime/clock.h"

namespace holdfast::core {

// A thread that unlocks and at once locks again goes behind one that was waiting.
class FairMutex {
 public:
  void lock() {
    const std::lock_guard turn(turnstile_);
    inner_.lock();
  }
  bool try_lock() {
    const std::unique_lock turn(turnstile_, std::try_to_lock);
    return turn && inner_.try_lock();
  }
  // Waits until `deadline`, but at least for `least`.
  bool try_lock_until(Time deadline, Duration least) {
    if (try_lock()) return true;
    const Time until = std::max(deadline, read_clock() + least);
    if (!take(turnstile_, until)) return false;
    const std::lock_guard turn(turnstile_, std::adopt_lock);
    return take(inner_, until);
  }
  void unlock() { inner_.unlock(); }

 private:
  // GCC 12's ThreadSanitizer misses locks that are taken by any clock but the wall's, which may
  // jump.
  static bool take(std::timed_mutex& mutex, Time until) {
    while (!mutex.try_lock_until(std::chrono::system_clock::now() + (until - read_clock()))) {
      if (read_clock() >= until) return false;
    }
    return true;
  }

  std::timed_mutex turnstile_;
  std::timed_mutex inner_;
};

}  // namespace holdfast::core
