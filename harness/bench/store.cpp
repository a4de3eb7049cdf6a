#include "harness/bench/store.h"

#include <cstdlib>
#include <vector>

#include "harness/bench/calls.h"
#include "harness/bench/run.h"
#include "holdfast/store.h"

namespace holdfast::bench {
namespace {

Answer answer_of(uint32_t slot, const Result& result) {
  if (result) return {slot, Answer::Kind::kDone, result.value()};
  if (result.status() == Status::kNotFound) return {slot, Answer::Kind::kMissing};
  return {slot, Answer::Kind::kError, result.message()};
}

// Many calls at once, through a queue.
class QueueTarget : public Target {
 public:
  explicit QueueTarget(Store& store) : queue_(store.queue().value()) {}

  void get(uint32_t slot, std::string_view key) override {
    calls_.push_back(Call::get(key).tagged(slot));
  }
  void put(uint32_t slot, std::string_view key, std::string_view value) override {
    calls_.push_back(Call::put(key, value).tagged(slot));
  }
  void collect(Nanoseconds timeout, OnAnswer on_answer) override {
    if (!calls_.empty()) queue_.submit(calls_).check();
    calls_.clear();
    const Result collected = queue_.collect(results_, timeout);
    if (collected.status() != Status::kTimeout) collected.check();
    for (const Result& result : results_) {
      on_answer(answer_of(static_cast<uint32_t>(result.tag()), result));
    }
    results_.clear();
  }

 private:
  Queue queue_;
  std::vector<Call> calls_;
  std::vector<Result> results_;
};

// Blocking calls, as a program that makes one at a time would use.
class BlockingTarget : public Target {
 public:
  explicit BlockingTarget(Store& store) : store_(store) {}

  void get(uint32_t slot, std::string_view key) override { add(slot, Call::get(key)); }
  void put(uint32_t slot, std::string_view key, std::string_view value) override {
    add(slot, Call::put(key, value));
  }
  void collect(Nanoseconds /*timeout*/, OnAnswer on_answer) override {
    if (calls_.size() == 1) {
      on_answer(answer_of(slots_[0], store_.run(calls_[0])));
    } else {
      const std::vector<Result> results = store_.batch(calls_);
      for (size_t i = 0; i < results.size(); ++i) on_answer(answer_of(slots_[i], results[i]));
    }
    calls_.clear();
    slots_.clear();
  }

 private:
  void add(uint32_t slot, const Call& call) {
    calls_.push_back(call);
    slots_.push_back(slot);
  }

  Store& store_;
  std::vector<Call> calls_;
  std::vector<uint32_t> slots_;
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
  const auto make_target = [&]() -> std::unique_ptr<Target> {
    if (blocking) return std::make_unique<BlockingTarget>(store);
    return std::make_unique<QueueTarget>(store);
  };
  Run run(plan, make_target, static_cast<uint32_t>(store.rank()),
          static_cast<uint32_t>(store.size()));
  run.fill();
  plan.mode == "calls" ? time_each_call(store, plan, run) : run.measure(rate_alone);
  store.close().check();
  return run.finish();
}

}  // namespace holdfast::bench
