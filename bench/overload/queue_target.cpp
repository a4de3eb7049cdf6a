#include "bench/overload/queue_target.h"

#include <span>
#include <stdexcept>
#include <vector>

namespace holdfast::bench {
namespace {

constexpr size_t kResultsAtOnce = 1024;

Answer queued_answer(uint64_t tag, const holdfast_result& result) {
  const auto slot = static_cast<uint32_t>(tag);
  if (result.status == HOLDFAST_OK) return {slot, Answer::Kind::kDone, value_in(result)};
  if (result.status == HOLDFAST_NOT_FOUND) return {slot, Answer::Kind::kMissing};
  return {slot, Answer::Kind::kError, holdfast_status_name(result.status)};
}

class QueueTarget : public Target {
 public:
  explicit QueueTarget(holdfast_store* store) : queue_(make_queue(store)) {}

  void get(uint32_t slot, std::string_view key) override {
    calls_.emplace_back(call_on(HOLDFAST_GET, key)).tag = slot;
  }
  void put(uint32_t slot, std::string_view key, std::string_view value) override {
    calls_.emplace_back(call_on(HOLDFAST_PUT, key, value)).tag = slot;
  }

  // Takes every result that is ready, so that none seems slow for having lain in the queue.
  void collect(Nanoseconds timeout, OnAnswer on_answer) override {
    submit(on_answer);
    for (double wait = std::chrono::duration<double>(timeout).count();; wait = 0) {
      const auto taken = holdfast_collect(queue_.get(), results_.data(), results_.size(), wait);
      if (taken.status == HOLDFAST_TIMEOUT) return;
      if (taken.status != HOLDFAST_OK) throw std::runtime_error(taken.message);
      for (holdfast_result& result : std::span(results_).first(taken.size)) {
        on_answer(queued_answer(result.tag, result));
        holdfast_release(&result);
      }
      if (taken.size < results_.size()) return;
    }
  }

 private:
  void submit(OnAnswer on_answer) {
    if (calls_.empty()) return;
    const holdfast_result result = holdfast_submit(queue_.get(), calls_.data(), calls_.size());
    if (result.status != HOLDFAST_OK) {
      for (const holdfast_call& call : calls_) on_answer(queued_answer(call.tag, result));
    }
    calls_.clear();
  }

  Queue queue_;
  std::vector<holdfast_call> calls_;
  std::vector<holdfast_result> results_{kResultsAtOnce};
};

}  // namespace

Queue make_queue(holdfast_store* store) {
  holdfast_queue* queue = nullptr;
  const holdfast_result result = holdfast_queue_create(store, &queue);
  if (result.status != HOLDFAST_OK) throw std::runtime_error(result.message);
  return {queue, holdfast_queue_free};
}

std::unique_ptr<Target> make_queue_target(holdfast_store* store) {
  return std::make_unique<QueueTarget>(store);
}

}  // namespace holdfast::bench
