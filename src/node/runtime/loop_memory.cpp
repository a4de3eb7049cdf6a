// How a loop and its callers get by when the process has no memory left.
#include "node/runtime/loop.h"

namespace holdfast::core {
namespace {

constexpr Duration kMemoryRetryInterval = 1ms;
constexpr Duration kAsideInterval = 5ms;

}  // namespace

// A caller leaves the driving to the background thread, since a step that waits for memory would
// keep it from returning.
void Loop::stand_aside(bool may_sleep) {
  if (stalled_) {
    machine_.calls.give_up_overdue(reactor_.now());
  } else {
    machine_.memory.review(reactor_.now());  // An idle machine would never refill the reserve.
  }
  if (!may_sleep) return;
  leave();
  std::this_thread::sleep_for(kAsideInterval);
  enter();
}

// An allocation has failed under the lock, with the reserve gone. Returns whether to try it again.
bool Loop::wait_for_memory() {
  // A thread that has only borrowed the lock is in no step, and can fail.
  if (stalled_ || read_clock() >= wait_for_memory_until_.load()) return false;
  if (!may_lend_ || machine_.calls.is_busy()) {
    std::this_thread::sleep_for(kMemoryRetryInterval);
    return true;
  }
  stalled_ = true;
  mutex_.unlock();
  std::this_thread::sleep_for(kMemoryRetryInterval);
  mutex_.lock();
  stalled_ = false;
  may_lend_ = true;
  reactor_.wake();  // For a caller in epoll, and for events that were missed meanwhile.
  return true;
}

bool Loop::await_step_end(Time deadline) {
  while (stalled_ && read_clock() < deadline) {
    mutex_.unlock();
    std::this_thread::sleep_for(kAsideInterval);
    mutex_.lock();
  }
  return !stalled_;
}

}  // namespace holdfast::core
