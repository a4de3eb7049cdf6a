#pragma once

#include <algorithm>
#include <atomic>
#include <thread>

#include "runtime/clock.h"

namespace holdfast::core {

// Call between the slices of a large copy. The kernel often wakes a thread on its waker's core,
// where a small call would wait out a whole time slice of that work.
//
// A thread that computes keeps the core for its own time slice when it is given it. So after a slow
// yield the process does not yield for a thousand times as long.
inline void yield_between_slices() {
  constexpr Duration kSlowYield = 1ms;
  constexpr Duration kLongestRest = 5s;
  static std::atomic<Time> rest_until;
  const Time before = read_clock();
  if (before < rest_until.load(std::memory_order_relaxed)) return;
  std::this_thread::yield();
  if (const Duration took = read_clock() - before; took > kSlowYield) {
    rest_until.store(before + std::min(1000 * took, kLongestRest), std::memory_order_relaxed);
  }
}

}  // namespace holdfast::core
