#pragma once

#include <chrono>
#include <functional>
#include <memory>

#include "runtime/thread.h"

namespace holdfast::core {

// Does, in order and on a thread of its own, what may block: the log and the shared file system.
// The thread exists only while there is something to do.
class BackgroundTasks {
 public:
  BackgroundTasks();
  // Waits a short while for those that remain, so a task must own all that it uses.
  ~BackgroundTasks();

  // Drops the task if too many wait.
  void post(std::function<void()> task);
  // For a task that must not be dropped or delayed. Throws if the thread cannot start.
  void post_vital(std::function<void()> task);
  // Waits for all that has been posted, and returns whether it is done.
  bool finish(std::chrono::seconds patience = std::chrono::seconds(2));

 private:
  struct Queue;
  void keep_running(Need need);

  std::shared_ptr<Queue> queue_;
  Thread thread_;
};

}  // namespace holdfast::core
