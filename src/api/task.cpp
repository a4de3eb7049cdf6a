#include "api/task.h"

#include <fmt/format.h>

#include "api/failure.h"
#include "api/queue.h"
#include "api/translate.h"

namespace holdfast::core {
namespace {

class BatchTask : public Task {
 public:
  BatchTask(std::shared_ptr<Session> session, std::span<const holdfast_call> calls)
      : queue_(std::move(session)) {
    check_batch_size(calls.size());
    std::vector<holdfast_call> numbered(calls.begin(), calls.end());
    for (holdfast_call& call : numbered) {
      tags_.push_back(call.tag);
      call.tag = tags_.size() - 1;
    }
    queue_.submit(Session::Work(queue_.session()), numbered);
  }

  bool ended(Duration timeout) override { return queue_.wait_for(tags_.size(), timeout); }
  int64_t outcome() override { return 0; }

  size_t take(std::span<holdfast_result> results) override {
    if (results.size() < tags_.size()) {
      throw Failure(HOLDFAST_INVALID_ARGUMENT,
                    fmt::format("the task has {} results; give room for all", tags_.size()));
    }
    std::vector<holdfast_result> finished(tags_.size());
    if (queue_.take(finished) != finished.size()) {
      throw Failure(HOLDFAST_INVALID_ARGUMENT, "the task's results were already handed over");
    }
    for (const holdfast_result& result : finished) {
      results[result.tag] = tagged(result, tags_[result.tag]);
    }
    return finished.size();
  }

 private:
  Queue queue_;
  std::vector<uint64_t> tags_;  // The caller's own.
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

std::unique_ptr<Task> start_batch(std::shared_ptr<Session> session,
                                  std::span<const holdfast_call> calls) {
  return std::make_unique<BatchTask>(std::move(session), calls);
}

std::unique_ptr<Task> start_job(Session& session, std::function<int64_t()> job) {
  return std::make_unique<JobTask>(session.spawn(std::move(job)));
}

}  // namespace holdfast::core
