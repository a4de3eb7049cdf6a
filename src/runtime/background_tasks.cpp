#include "runtime/background_tasks.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "runtime/signals_blocked.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxTasks = 1024;
constexpr std::chrono::seconds kLastWait(2);

}  // namespace

std::thread start_thread(const char* name, std::function<void()> body) {
  const SignalsBlocked blocked;
  return std::thread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    body();
  });
}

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
  if (!thread_.joinable()) return;
  if (finish()) {
    thread_.join();
  } else {
    thread_.detach();
  }
}

bool BackgroundTasks::finish() {
  std::unique_lock lock(queue_->mutex);
  return queue_->finished.wait_for(lock, kLastWait, [&] { return !queue_->running; });
}

void BackgroundTasks::post(std::function<void()> task) {
  const std::lock_guard lock(queue_->mutex);
  if (queue_->tasks.size() >= kMaxTasks) return;
  queue_->tasks.push_back(std::move(task));
  if (queue_->running) return;
  if (thread_.joinable()) thread_.join();
  try {
    thread_ = start_thread("holdfast-tasks", [queue = queue_] { queue->run(); });
    queue_->running = true;
  } catch (const std::system_error&) {
    // At the limit of threads, the task waits for the next one to be posted.
  }
}

}  // namespace holdfast::core
