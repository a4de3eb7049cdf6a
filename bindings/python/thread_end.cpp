// At exit, Python ends a daemon thread with pthread_exit wherever it next takes the GIL. That can
// be in any Python code, even in a finalizer that an allocation has made the collector run.
// Unwinding this module's frames would then touch objects without the GIL, and crash the rank.
//
// The unwinder asks a frame's personality routine before it runs any of its destructors. The linker
// puts this one in all frames of the module, so the thread sleeps at the first of them instead.
#include <unistd.h>
#include <unwind.h>

// NOLINTBEGIN(bugprone-reserved-identifier, readability-identifier-naming): the linker's names.
extern "C" {

_Unwind_Reason_Code __real___gxx_personality_v0(int version, _Unwind_Action actions,
                                                _Unwind_Exception_Class kind,
                                                _Unwind_Exception* exception,
                                                _Unwind_Context* frame);

[[gnu::used]] _Unwind_Reason_Code __wrap___gxx_personality_v0(int version, _Unwind_Action actions,
                                                              _Unwind_Exception_Class kind,
                                                              _Unwind_Exception* exception,
                                                              _Unwind_Context* frame) {
  if ((actions & _UA_FORCE_UNWIND) != 0) {
    for (;;) pause();
  }
  return __real___gxx_personality_v0(version, actions, kind, exception, frame);
}
}
// NOLINTEND(bugprone-reserved-identifier, readability-identifier-naming)
