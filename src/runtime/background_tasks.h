#pragma once

#include <functional>
#include <memory>
#include <thread>

namespace holdfast::core {

// Starts a thread that takes none of the application's signals. Throws std::system_error.
std::thread start_thread(const char* name, std::function<void()> body);

// Does, in order and on a thread of its own, what may block: the log and the shared file system.
// The thread exists only while there is something to do.
class BackgroundTasks {
 public:
  BackgroundTasks();
  // Waits a short while for those that remain, so a task must own all that it uses.
  ~BackgroundTasks();

  // Drops the task if too many wait.
  void post(std::function<void()> task);
  // Waits briefly for all that has been posted, and returns whether it is done.
  bool finish();

 private:
  struct Queue;
  std::shared_ptr<Queue> queue_;
  std::thread thread_;
};

}  // namespace holdfast::core
