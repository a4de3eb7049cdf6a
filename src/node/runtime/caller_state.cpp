#include "node/runtime/caller_state.h"

namespace holdfast::core {

ThreadSlot<const CallerState>& CallerState::innermost() {
  static ThreadSlot<const CallerState> slot;
  return slot;
}

CallerState::CallerState() {
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancellation_);
  std::fegetenv(&arithmetic_);
  std::fesetenv(FE_DFL_ENV);
  innermost().set(this);
}

CallerState::~CallerState() {
  innermost().set(outer_);
  std::fesetenv(&arithmetic_);
  pthread_setcancelstate(cancellation_, nullptr);
}

void CallerState::allow_cancellation() {
  const CallerState* state = innermost().get();
  if (state == nullptr || state->cancellation_ != PTHREAD_CANCEL_ENABLE) return;
  pthread_setcancelstate(PTHREAD_CANCEL_ENABLE, nullptr);
  pthread_testcancel();
  pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, nullptr);
}

}  // namespace holdfast::core
