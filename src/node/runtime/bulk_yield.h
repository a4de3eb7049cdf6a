#pragma once

#include <algorithm>
#include <atomic>
#include <thread>

#include "node/runtime/clock.h"

namespace holdfast::core {

// Call between the slices of a large copy. The kernel often wakes a thread on its waker's core,
// where a small call would wait out a whole time slice of that work.
//
// A thread that computes keeps the core for its own time slice when it is given it. So a slow yield
// is followed by a rest from yielding, which grows while slow yields are common.
inline void yield_between_slices() {
  constexpr Duration kSlowYield = 1ms;
  constexpr Duration kLongestRest = 5s;
  // For the whole process. A lost update only makes one rest shorter or longer.
  static std::atomic<Duration> rest;
  static std::atomic<Time> rest_until;
  const Time before = read_clock();
  if (before < rest_until.load()) return;
  std::this_thread::yield();
  const Duration took = read_clock() - before;
  if (took <= kSlowYield) {
    rest = rest.load() * 7 / 8;
  } else {
    rest = std::min(4 * std::max(rest.load(), took), kLongestRest);
    rest_until = before + rest.load();
  }
}

}  // namespace holdfast::core
