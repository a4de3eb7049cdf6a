#pragma once

#include "node/runtime/futex_count.h"

namespace holdfast::core {

// A signal handler can exit from its sleep, and the exit still finishes the process's work.
class Wakeups : private FutexCount {
 public:
  using FutexCount::count;
  using FutexCount::raise;
  void sleep(uint32_t seen, Duration timeout);
};

}  // namespace holdfast::core
