#include "client/api/task.h"

#include <fmt/format.h>

#include "base/memory_reserve.h"
#include "client/api/failure.h"
#include "client/api/queue.h"

namespace holdfast::core {
namespace {

class BatchTask : public Task {
 public:
  BatchTask(std::shared_ptr<Session> session, const Scope& scope,
            std::span<const holdfast_call> calls, holdfast_conversion conversion)
      : queue_(std::move(session), scope), size_(calls.size()) {
    queue_.submit(calls, conversion);
  }

  bool ended(Duration timeout) override { return queue_.wait_for(size_, timeout); }
  int64_t outcome() override { return 0; }

  size_t take(std::span<holdfast_result> results) override {
    if (results.size() < size_) {
      throw Failure(HOLDFAST_INVALID_ARGUMENT,
                    fmt::format("the task has {} results; give room for all", size_));
    }
    if (taken_.exchange(true) && size_ > 0) {
      throw Failure(HOLDFAST_INVALID_ARGUMENT, "the task's results were already handed over");
    }
    const ReserveAccess access(Need::kVital);
    return queue_.take_in_place(results);
  }

 private:
  Queue queue_;
  size_t size_;
  std::atomic<bool> taken_ = false;
};

class JobTask : public Task {
 public:
  explicit JobTask(std::shared_future<int64_t> job) : job_(std::move(job)) {}

  bool ended(Duration timeout) override {
    return job_.wait_for(timeout) == std::future_status::ready;
  }
  int64_t outcome() override { return job_.get(); }
  size_t take(std::span<holdfast_result> /*results*/) override { return 0; }

 private:
  std::shared_future<int64_t> job_;
};

}  // namespace

std::unique_ptr<Task> start_batch(std::shared_ptr<Session> session, const Scope& scope,
                                  std::span<const holdfast_call> calls,
                                  holdfast_conversion conversion) {
  return std::make_unique<BatchTask>(std::move(session), scope, calls, conversion);
}

std::unique_ptr<Task> start_job(Session& session, Need need, std::function<int64_t()> job) {
  return std::make_unique<JobTask>(session.spawn(need, std::move(job)));
}

}  // namespace holdfast::core
