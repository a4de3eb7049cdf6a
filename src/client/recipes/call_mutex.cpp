#include "client/recipes/call_mutex.h"

#include "base/thread_slot.h"
#include "client/recipes/client.h"

namespace holdfast::core {
namespace {

// The callback is due every 0.1 s, so this outlasts any call without retry_for.
constexpr int kMostTimesPutOff = 20;

ThreadSlot<CallMutex>& innermost() {
  static ThreadSlot<CallMutex> slot;
  return slot;
}

[[noreturn]] void refuse_handler() {
  throw CallFailed({Status::kUnavailable},
                   "a signal handler made this call, and the call that it has interrupted has "
                   "been waiting for the job for 2 s with the same handle; repeat it after that");
}

}  // namespace

void CallMutex::lock() {
  refuse_if_held();
  mutex_.lock();
  note_locked();
}

void CallMutex::lock_first() {
  if (innermost().get() == nullptr) return lock();
  refuse_if_held();
  if (!mutex_.try_lock()) refuse_handler();
  note_locked();
}

void CallMutex::refuse_if_held() {
  for (const CallMutex* held = innermost().get(); held != nullptr; held = held->outer_) {
    if (held == this) refuse_handler();
  }
}

void CallMutex::note_locked() {
  outer_ = innermost().get();
  times_put_off_ = 0;
  innermost().set(this);
}

void CallMutex::unlock() {
  innermost().set(outer_);
  mutex_.unlock();
}

bool CallMutex::is_any_held() { return innermost().get() != nullptr; }

bool CallMutex::puts_off_interruption() {
  CallMutex* outermost = innermost().get();
  if (outermost == nullptr) return false;
  while (outermost->outer_ != nullptr) outermost = outermost->outer_;
  if (outermost->times_put_off_ == kMostTimesPutOff) return false;
  ++outermost->times_put_off_;
  return true;
}

}  // namespace holdfast::core
