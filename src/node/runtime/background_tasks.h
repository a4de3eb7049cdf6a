#pragma once

#include <chrono>
#include <functional>
#include <memory>

#include "node/runtime/thread.h"

namespace holdfast::core {

// Does, in order and on a thread of its own, what may block: the log and the shared file system.
// The thread exists only while there is something to do.
class BackgroundTasks {
 public:
  static constexpr std::chrono::seconds kPatience{2};

  BackgroundTasks();
  // Waits a short while for those that remain, unless finish already has, so a task must own all
  // that it uses.
  ~BackgroundTasks();

  // Drops the task if too many wait.
  void post(std::function<void()> task);
  // For a task that must not be dropped or delayed. Throws if the thread cannot start.
  void post_vital(std::function<void()> task);
  // Waits for all that has been posted, and returns whether it is done.
  bool finish(std::chrono::microseconds patience = kPatience);

 private:
  struct Queue;
  void keep_running(Need need);

  std::shared_ptr<Queue> queue_;
  Thread thread_;
  bool is_stuck_ = false;  // The last finish ran out of time.
};

}  // namespace holdfast::core
