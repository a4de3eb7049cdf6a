#pragma once

#include <pthread.h>

namespace holdfast::core {

// A pointer for each thread, null at first. A thread_local would not do: in a library that was
// loaded at run time, a thread's first use of a thread_local allocates, and aborts if that fails.
template <class T>
class ThreadSlot {
 public:
  explicit ThreadSlot(void (*at_thread_exit)(void*) = nullptr) noexcept {
    pthread_key_create(&key_, at_thread_exit);
  }

  [[nodiscard]] T* get() const { return static_cast<T*>(pthread_getspecific(key_)); }
  // Can fail for want of memory, if the process has many slots.
  bool set(T* value) { return pthread_setspecific(key_, value) == 0; }

 private:
  pthread_key_t key_{};
};

}  // namespace holdfast::core
