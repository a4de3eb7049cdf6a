#pragma once

#include <atomic>

#include "base/types.h"

namespace holdfast::core {

// A count of events to sleep on. Unlike a condition variable it keeps no trace of a sleeper, so a
// signal handler can exit from the sleep, and the exit still finishes the process's work.
class Wakeups {
 public:
  [[nodiscard]] uint32_t count() const { return count_; }
  void raise();
  // For at most `timeout`, while the count is `seen`. It may return early.
  void sleep(uint32_t seen, Duration timeout);

 private:
  std::atomic<uint32_t> count_ = 0;  // A futex.
};

}  // namespace holdfast::core
