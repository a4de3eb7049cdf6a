#include "testing/harness/bench/store_target.h"

#include <cstdlib>
#include <vector>

#include "holdfast/store.h"
#include "testing/harness/bench/each_call.h"
#include "testing/harness/bench/run.h"

namespace holdfast::bench {
namespace {

Answer answer_of(const Result& result) {
  const auto slot = static_cast<uint32_t>(result.tag());
  if (result) return {slot, Answer::Kind::kDone, result.value()};
  if (result.status() == Status::kNotFound || result.status() == Status::kTimeout)
    return {slot, Answer::Kind::kMissing};
  return {slot, Answer::Kind::kError, result.message()};
}

// Makes calls through a queue, or else blocking calls, as a program that makes one at a time would.
class StoreTarget : public Target {
 public:
  StoreTarget(Store& store, bool blocking) : store_(store) {
    if (!blocking) queue_.emplace(store.queue().value());
  }

  void get(uint32_t slot, std::string_view key) override {
    calls_.push_back(Call::get(key).tagged(slot));
  }
  void put(uint32_t slot, std::string_view key, std::string_view value) override {
    calls_.push_back(Call::put(key, value).tagged(slot));
  }
  void wait(uint32_t slot, std::string_view key) override {
    calls_.push_back(Call::wait(key, 0, std::chrono::seconds(10)).tagged(slot));
  }
  void collect(Nanoseconds timeout, OnAnswer on_answer) override {
    if (queue_) {
      if (!calls_.empty()) queue_->submit(calls_).check();
      const Result collected = queue_->collect(results_, timeout);
      if (collected.status() != Status::kTimeout) collected.check();
    } else if (calls_.size() == 1) {
      results_.push_back(store_.run(calls_[0]));
    } else {
      results_ = store_.batch(calls_);
    }
    calls_.clear();
    for (const Result& result : results_) on_answer(answer_of(result));
    results_.clear();
  }

 private:
  Store& store_;
  std::optional<Queue> queue_;
  std::vector<Call> calls_;
  std::vector<Result> results_;
};

}  // namespace

int run_rank(const Plan& plan) {
  // Before open, so that the store's thread shares the core. Other launchers do their own pinning.
  if (const char* rank = std::getenv("HOLDFAST_RANK"); plan.pin && rank != nullptr) {
    pin_to_core(static_cast<uint32_t>(std::stoul(rank)));
  }
  const double rate_alone = plan.mode == "compute" ? work_rate(plan.seconds) : 0;
  Store store = Store::open().value();
  const bool blocking = plan.mode == "closed" && plan.in_flight == 1 && plan.blocks_per_second == 0;
  const auto make_target = [&] { return std::make_unique<StoreTarget>(store, blocking); };
  Run run(plan, make_target, static_cast<uint32_t>(store.rank()),
          static_cast<uint32_t>(store.size()));
  run.fill();
  plan.mode == "calls" ? time_each_call(store, plan, run) : run.measure(rate_alone);
  store.close().check();
  return run.finish();
}

}  // namespace holdfast::bench
