#include "bench/overload/chores.h"

#include <fmt/format.h>

#include <deque>

#include "testing/harness/load/workload.h"

namespace holdfast::bench {
namespace {

std::vector<holdfast_result> timed_batch(holdfast_store* store,
                                         const std::vector<holdfast_call>& calls,
                                         Outcomes& outcomes) {
  std::vector<holdfast_result> results(calls.size());
  const double begun = seconds_now();
  holdfast_batch(store, calls.data(), calls.size(), results.data());
  outcomes.ended = seconds_now();
  outcomes.longest = std::max(outcomes.longest, outcomes.ended - begun);
  return results;
}

Outcomes ended_with(const holdfast_result& result) {
  return {.endings = {{holdfast_status_name(result.status), 1}}, .ended = seconds_now()};
}

}  // namespace

Outcomes run_batches(holdfast_store* store, const Keys& keys, const Json& order) {
  const bool puts = order.at("puts");
  const size_t depth = order.at("depth");
  const uint64_t count = order.at("count");
  const double end = seconds_now() + order.at("seconds").get<double>();
  const auto call_for = [&](uint64_t key) {
    holdfast_call call = puts ? call_on(HOLDFAST_PUT, keys.names[key], keys.values[key])
                              : call_on(HOLDFAST_GET, keys.names[key]);
    call.tag = key;
    return call;
  };

  Outcomes outcomes;
  std::vector<holdfast_call> calls;
  uint64_t begun = 0;
  do {
    while (calls.size() < depth && begun < count) {
      calls.push_back(call_for(begun++ % keys.names.size()));
    }
    std::vector<holdfast_result> results = timed_batch(store, calls, outcomes);
    std::vector<holdfast_call> again;
    for (size_t index = 0; index < calls.size(); ++index) {
      holdfast_result& result = results[index];
      const holdfast_call& call = calls[index];
      const bool wrong =
          result.status == HOLDFAST_NOT_FOUND ||
          (result.status == HOLDFAST_OK && !puts && value_in(result) != keys.values[call.tag]);
      outcomes.count(wrong ? "wrong" : holdfast_status_name(result.status));
      if (result.status == HOLDFAST_UNKNOWN) {
        const uint64_t ticket = call.op == HOLDFAST_SETTLE ? call.ticket : result.ticket;
        again.push_back({.op = HOLDFAST_SETTLE, .ticket = ticket, .tag = call.tag});
      } else if (result.status != HOLDFAST_OK && !wrong) {
        again.push_back(call_for(call.tag));
      }
      holdfast_release(&result);
    }
    calls = std::move(again);
  } while ((!calls.empty() || begun < count) && seconds_now() < end);
  return outcomes;
}

Outcomes fill_and_thin(holdfast_store* store, const Json& order) {
  constexpr size_t kBatchCalls = 64;
  const size_t size = order.at("size");
  const double erased_share = order.at("erase");
  const auto name_of = [&](uint64_t index) { return fmt::format("fill/{}/{}", size, index); };
  Outcomes outcomes;
  uint64_t filled = 0;
  for (size_t stored = kBatchCalls; stored > kBatchCalls / 2;) {
    std::vector<std::string> names;
    while (names.size() < kBatchCalls) names.push_back(name_of(filled++));
    const Keys keys(std::move(names), size);
    std::vector<holdfast_call> calls;
    for (size_t key = 0; key < kBatchCalls; ++key) {
      calls.push_back(call_on(HOLDFAST_PUT, keys.names[key], keys.values[key]));
    }
    stored = 0;
    for (const holdfast_result& result : timed_batch(store, calls, outcomes)) {
      outcomes.count(holdfast_status_name(result.status));
      stored += result.status == HOLDFAST_OK ? 1 : 0;
    }
  }
  harness::Random random(size);
  for (uint64_t index = 0; index < filled;) {
    std::deque<std::string> names;
    std::vector<holdfast_call> calls;
    for (; index < filled && calls.size() < kBatchCalls; ++index) {
      if (random.fraction() >= erased_share) continue;
      calls.push_back(call_on(HOLDFAST_ERASE, names.emplace_back(name_of(index))));
    }
    timed_batch(store, calls, outcomes);
  }
  return outcomes;
}

Outcomes start_waits(holdfast_queue* queue, const Json& order) {
  const std::string prefix = order.at("prefix");
  std::deque<std::string> names;
  std::vector<holdfast_call> calls(order.at("count").get<size_t>());
  for (holdfast_call& call : calls) {
    call = call_on(HOLDFAST_WAIT, names.emplace_back(fmt::format("{}{}", prefix, names.size())));
    call.timeout = HOLDFAST_FOREVER;
  }
  return ended_with(holdfast_submit(queue, calls.data(), calls.size()));
}

Outcomes save_snapshot(holdfast_store* store, const Json& order) {
  holdfast_task* task = nullptr;
  holdfast_result result =
      holdfast_snapshot(store, order.at("path").get<std::string>().c_str(), &task);
  if (result.status == HOLDFAST_OK) result = holdfast_task_wait(task, order.at("seconds"));
  holdfast_task_free(task);
  return ended_with(result);
}

}  // namespace holdfast::bench
