#pragma once

#include <pthread.h>

#include <functional>
#include <optional>
#include <utility>

#include "base/memory_reserve.h"
#include "node/runtime/cores.h"

namespace holdfast::core {

// A thread of the library's own. It takes none of the application's signals, and its body
// may draw on the optional part of the reserve.
class Thread {
 public:
  Thread() = default;
  // Takes its stack from the reserve if `need` allows. Throws std::system_error. `body` must not.
  Thread(const char* name, std::function<void()> body, Need need = Need::kOptional);
  Thread(Thread&& other) noexcept : handle_(std::exchange(other.handle_, {})) {}
  Thread& operator=(Thread&& other) noexcept;
  ~Thread() { join(); }

  // Both do nothing if there is no thread.
  void join();
  void detach();

  static size_t running();  // Of this process. None counts before or after its body.

  // Where this process's threads start from now on. With none, where their creator runs.
  static void use_cores(const Cores& cores);
  static Cores cores();

 private:
  std::optional<pthread_t> handle_;
};

}  // namespace holdfast::core
