#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <ctime>

#include "base/types.h"

namespace holdfast::core {

// A count of events to sleep on. Unlike a condition variable it has no lock that a starved thread
// could hold, and keeps no trace of a sleeper.
class FutexCount {
 public:
  [[nodiscard]] uint32_t count() const { return count_; }
  void raise() {
    ++count_;
    syscall(SYS_futex, &count_, FUTEX_WAKE_PRIVATE, INT_MAX);
  }
  // For at most `timeout`, while the count is `seen`. It may return early.
  void sleep(uint32_t seen, Duration timeout) {
    const auto whole = std::chrono::floor<std::chrono::seconds>(timeout);
    const timespec span{whole.count(), std::chrono::nanoseconds(timeout - whole).count()};
    syscall(SYS_futex, &count_, FUTEX_WAIT_PRIVATE, seen, &span);
  }

 private:
  std::atomic<uint32_t> count_ = 0;
};

}  // namespace holdfast::core
