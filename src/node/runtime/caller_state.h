#pragma once

#include <cfenv>

#include "base/thread_slot.h"

namespace holdfast::core {

// A caller's thread drives the rank. While this lives, what the program has set on that thread does
// not apply: floating-point traps and modes, and cancellation, which would unwind a step half way.
// Afterwards the thread is as it was, with none of our floating-point flags.
class CallerState {
 public:
  CallerState();
  CallerState(const CallerState&) = delete;
  CallerState& operator=(const CallerState&) = delete;
  ~CallerState();

  // Lets pthread_cancel unwind the thread from here, if the program allows that. It is for long
  // waits, at a point where an exception could be thrown too.
  static void allow_cancellation();
  // Whether this thread is the program's, inside a call.
  static bool is_callers_thread() { return innermost().get() != nullptr; }

 private:
  static ThreadSlot<const CallerState>& innermost();

  const CallerState* outer_ = innermost().get();
  std::fenv_t arithmetic_{};
  int cancellation_ = PTHREAD_CANCEL_DISABLE;
};

}  // namespace holdfast::core
