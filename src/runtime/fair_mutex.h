#pragma once

#include <mutex>

#include "runtime/clock.h"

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
    const auto until = std::chrono::steady_clock::now() + std::max(deadline - read_clock(), least);
    const std::unique_lock turn(turnstile_, until);
    return turn && inner_.try_lock_until(until);
  }
  void unlock() { inner_.unlock(); }

 private:
  std::timed_mutex turnstile_;
  std::timed_mutex inner_;
};

}  // namespace holdfast::core
