#pragma once

#include <mutex>

namespace holdfast::core {

// A mutex that is held across calls. While those wait, the thread runs the program's `interrupted`
// callback, and so Python's signal handlers, which may make a call that needs this very mutex.
// So the callback is put off at first. A longer wait must still end at Ctrl-C, and such a call is
// then refused.
class CallMutex {
 public:
  void lock();  // Throws CallFailed if this thread holds it.
  // For a mutex whose holders go on to take others. A signal handler whose thread holds one of
  // those must not wait for it, and is refused instead.
  void lock_first();
  void unlock();

  // To be asked before each run of the callback.
  static bool puts_off_interruption();
  static bool is_any_held();  // By this thread.

 private:
  void refuse_if_held();
  void note_locked();

  std::mutex mutex_;
  CallMutex* outer_ = nullptr;  // The holder took that one before this, and releases it later.
  int times_put_off_ = 0;
};

}  // namespace holdfast::core
