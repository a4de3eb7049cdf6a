#pragma once

#include <condition_variable>
#include <mutex>

#include "api/array_finder.h"
#include "api/session_client.h"
#include "runtime/thread.h"

namespace holdfast::core {

// Frees the chunks that dead writers of arrays and plain writes of their keys have left, every few
// seconds. Each rank has one.
class Caretaker {
 public:
  explicit Caretaker(Session& session);
  ~Caretaker();

 private:
  void work();
  void free_replaced_arrays();
  bool rest(Duration span);  // False once stopped.

  SessionClient client_;
  ArrayFinder finder_;
  std::mutex mutex_;
  std::condition_variable stopping_;
  bool is_stopped_ = false;
  Thread thread_;
};

}  // namespace holdfast::core
