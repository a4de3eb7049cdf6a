#include "net/errands.h"

#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <mutex>

#include "net/signals_blocked.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxErrands = 1024;
constexpr std::chrono::seconds kLastWait(2);

}  // namespace

std::thread start_thread(const char* name, std::function<void()> body) {
  const SignalsBlocked blocked;
  return std::thread([name, body = std::move(body)] {
    pthread_setname_np(pthread_self(), name);
    body();
  });
}

struct Errands::Queue {
  std::mutex mutex;
  std::condition_variable finished;
  std::deque<std::function<void()>> errands;
  bool running = false;

  void run() {
    std::unique_lock lock(mutex);
    while (!errands.empty()) {
      const std::function<void()> errand = std::move(errands.front());
      errands.pop_front();
      lock.unlock();
      try {
        errand();
      } catch (const std::exception&) {
        // An errand reports its own failures. One that cannot must not end the application.
      }
      lock.lock();
    }
    running = false;
    finished.notify_all();
  }
};

Errands::Errands() : queue_(std::make_shared<Queue>()) {}

Errands::~Errands() {
  if (!thread_.joinable()) return;
  if (finish()) {
    thread_.join();
  } else {
    thread_.detach();
  }
}

bool Errands::finish() {
  std::unique_lock lock(queue_->mutex);
  return queue_->finished.wait_for(lock, kLastWait, [&] { return !queue_->running; });
}

void Errands::post(std::function<void()> errand) {
  const std::lock_guard lock(queue_->mutex);
  if (queue_->errands.size() >= kMaxErrands) return;
  queue_->errands.push_back(std::move(errand));
  if (queue_->running) return;
  if (thread_.joinable()) thread_.join();
  try {
    thread_ = start_thread("holdfast-errand", [queue = queue_] { queue->run(); });
    queue_->running = true;
  } catch (const std::system_error&) {
    // At the limit of threads, the errand waits for the next one to be posted.
  }
}

}  // namespace holdfast::core
