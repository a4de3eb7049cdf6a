#include "node/runtime/background_tasks.h"

#include <condition_variable>
#include <deque>
#include <exception>
#include <mutex>

namespace holdfast::core {
namespace {

constexpr size_t kMaxBackgroundTasks = 1024;

}  // namespace

struct BackgroundTasks::Queue {
  std::mutex mutex;
  std::condition_variable finished;
  std::deque<std::function<void()>> tasks;
  bool running = false;

  void run() {
    std::unique_lock lock(mutex);
    while (!tasks.empty()) {
      const std::function<void()> task = std::move(tasks.front());
      tasks.pop_front();
      lock.unlock();
      try {
        task();
      } catch (const std::exception&) {
        // A task reports its own failures. One that cannot must not end the application.
      }
      lock.lock();
    }
    running = false;
    finished.notify_all();
  }
};

BackgroundTasks::BackgroundTasks() : queue_(std::make_shared<Queue>()) {}

BackgroundTasks::~BackgroundTasks() {
  if (!finish(is_stuck_ ? std::chrono::seconds(0) : kPatience)) thread_.detach();
}

bool BackgroundTasks::finish(std::chrono::microseconds patience) {
  std::unique_lock lock(queue_->mutex);
  is_stuck_ = !queue_->finished.wait_for(lock, patience, [&] { return !queue_->running; });
  return !is_stuck_;
}

void BackgroundTasks::post(std::function<void()> task) {
  const std::lock_guard lock(queue_->mutex);
  if (queue_->tasks.size() >= kMaxBackgroundTasks) return;
  queue_->tasks.push_back(std::move(task));
  try {
    keep_running(Need::kOptional);
  } catch (const std::exception&) {
    // At the limit of threads or of memory, the task waits for the next one to be posted.
  }
}

void BackgroundTasks::post_vital(std::function<void()> task) {
  const std::lock_guard lock(queue_->mutex);
  keep_running(Need::kVital);
  queue_->tasks.push_back(std::move(task));
}

void BackgroundTasks::keep_running(Need need) {
  if (queue_->running) return;
  thread_.join();
  thread_ = Thread(
      "holdfast-tasks", [queue = queue_] { queue->run(); }, need);
  queue_->running = true;
}

}  // namespace holdfast::core
