// The worker's open-loop load: calls are made when they are due, whatever became of earlier ones.
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <future>

#include "testing/harness/chaos/worker/observer.h"
#include "testing/harness/chaos/worker/schedule.h"
#include "testing/harness/chaos/worker/worker.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;
using core::Op;
using enum Schedule::Kind;

constexpr Duration kBurstInterval = 5s;

void follow(Schedule& schedule, Caller& caller, Time end) {
  const auto was_healthy = [&](Time since) { return caller.has_been_healthy(since); };
  while (schedule.next_due() < end) {
    if (schedule.next_due() > wall_time()) caller.work_until(schedule.next_due());
    if (schedule.take_next(wall_time(), was_healthy) == Schedule::Fate::kUnserved) {
      caller.note({.shed_calls = 1});
    }
  }
  caller.work_until(end);
  caller.work_down_to(0);
}

}  // namespace

void Worker::offer_load() {
  std::vector<Incident> incidents;
  for (const PlannedFault& planned : script_.faults) incidents.push_back(planned.incident(start_));
  // A restarted rank is healthy no sooner than it has opened.
  if (self_.incarnation.value > 0) incidents.push_back({{}, {self_.rank}, true, {}, wall_time()});
  caller_.expect(incidents);
  block_caller_.expect(incidents);
  burst_caller_.expect(incidents);

  caller_.work_until(start_);
  write_sample(Sample::kNoTick);  // What storing the data cost is no part of any tick.
  std::future<void> blocks = std::async(std::launch::async, [this] { offer_blocks(); });
  std::future<void> bursts = std::async(std::launch::async, [this] { offer_bursts(); });
  offer_small_calls();
  blocks.get();
  bursts.get();
  write_sample(static_cast<uint32_t>((plan_.length() - 1us) / plan_.tick()));
}

void Worker::work_and_observe() {
  std::atomic<bool> has_load_ended = false;
  const std::jthread watcher(watch_views, std::ref(store_), start_, files_.views(),
                             std::cref(has_load_ended));
  offer_load_and_scan();
  has_load_ended = true;
  fill_and_audit();
}

void Worker::offer_load_and_scan() {
  // A scan asks every range, which in a job that needs a sample would be a load of its own.
  if (plan_.sample > 1) return offer_load();
  const std::jthread scanner(keep_scanning, std::ref(store_), start_, self_, plan_.hot().prefix,
                             std::ref(caller_.history()));
  offer_load();
}

void Worker::offer_small_calls() {
  Schedule schedule(start_);
  schedule.at_random(kSmallCall, random_, plan_.rate, [&](Time due) { offer(ledger_, due); });
  schedule.at_random(kSmallCall, random_, plan_.hot_rate(), [&](Time due) { offer(hot_, due); });
  if (plan_.probe_rate >= Schedule::kLowestRate) {
    const Duration gap(std::llround(1e6 / plan_.probe_rate));
    schedule.every(kSmallCall, gap, Duration(random_.below(gap.count())),
                   [this, gap](Time due) { probe((due - start_) / gap, due); });
  }
  schedule.every(kOther, plan_.tick(), plan_.tick(),
                 [&](Time due) { write_sample((due - start_) / plan_.tick() - 1); });
  if (plan_.costs) {
    schedule.every(kOther, kCostsInterval, Duration(random_.below(kCostsInterval.count())),
                   [&](Time) { read_costs(); });
  }
  follow(schedule, caller_, start_ + plan_.length());
}

void Worker::offer_blocks() {
  Random random(Random::mix(~plan_.seed) + Random::mix(client_));
  Schedule schedule(start_);
  schedule.at_random(kOther, random, plan_.has_blocks() ? plan_.block_rate : 0, [&](Time due) {
    block_caller_.start({.call = blocks_.next(), .due = due, .moves_block = true});
  });
  schedule.every(kOther, kBurstInterval, {}, [&](Time due) {
    if (!bursts_at(due)) return;
    core::Call call{.op = Op::kPut, .key = burst_key(plan_.shape.node_of(self_.rank))};
    call.value = make_value(call.key, random.next(), plan_.largest_block);
    block_caller_.start({.call = std::move(call), .due = due, .moves_block = true});
  });
  follow(schedule, block_caller_, start_ + plan_.length());
}

void Worker::offer_bursts() {
  if (plan_.bursts.empty()) return;
  Schedule schedule(start_);
  for (size_t burst = 0; burst < plan_.bursts.size(); ++burst) {
    schedule.every(kOther, plan_.length(), plan_.burst_time(burst), [this, burst](Time) {
      burst_caller_.begin_stage(fmt::format("burst {}", burst + 1));
      rewrite_block(burst, 0);
    });
  }
  follow(schedule, burst_caller_, start_ + plan_.length());
}

// One after another, as a model that saves its state would. Each burst takes the next of this
// rank's blocks.
void Worker::rewrite_block(size_t burst, uint32_t turn) {
  const Time end = start_ + plan_.length();
  const auto done = [=, this](const core::Call& call, const Response& response) {
    const bool is_stored = response.status == core::Status::kOk;
    const bool is_last = turn + 1 == plan_.burst_blocks;
    const bool gives_up = !is_stored || (!is_last && response.end >= end);
    Findings findings{.bursts = std::vector<BurstNote>(burst)};
    findings.bursts.push_back({is_stored ? call.value.size() : 0,
                               response.end - start_ - plan_.burst_time(burst), gives_up ? 1U : 0});
    burst_caller_.note(findings);
    is_last || gives_up ? burst_caller_.end_stage() : rewrite_block(burst, turn + 1);
  };
  const uint64_t own = self_.rank.value + (burst * plan_.burst_blocks + turn) * plan_.shape.ranks();
  burst_caller_.start({.call = burst_blocks_.put(own % plan_.blocks().keys),
                       .due = wall_time(),
                       .retry_until = end,
                       .moves_block = true,
                       .done = done});
}

// A conditional write that conflicts tries once more with the version that it was told, as a rank
// that claims a task would. Otherwise too few of them would win.
void Worker::offer(Workload& workload, Time due) {
  const auto done = [&](const core::Call& call, const Response& response) {
    workload.observe(call.key, {response.status, response.version});
    if (response.status != core::Status::kConflict) return;
    if (call.op == Op::kEraseIf && response.version == 0) return;
    core::Call again = call;
    again.argument = response.version;
    if (call.op == Op::kPutIf)
      again.value = make_value(call.key, random_.next(), call.value.size());
    caller_.start({.call = std::move(again), .due = response.end});
  };
  caller_.start({.call = workload.next(), .due = due, .done = done});
}

core::Call Worker::probe_put(uint64_t range) {
  core::Call call{.op = Op::kPut, .key = probe_key(script_.probes[range])};
  call.value = make_value(call.key, random_.next(), kStampBytes);
  return call;
}

// In each turn every range is probed by one rank, and by another in the next, so that neither a
// dead rank nor one route hides a stall. A probe that fails is repeated until the key answers.
void Worker::probe(uint64_t turn, Time due) {
  const uint64_t range =
      (self_.rank.value + Random::mix(turn) % plan_.shape.ranks()) % plan_.shape.ranks();
  core::Call call = probe_put(range);
  if ((turn + range) % 2 == 0) call = {.op = Op::kGet, .key = call.key};
  caller_.start({.call = std::move(call), .due = due, .retry_until = start_ + plan_.length()});
}

// One rank of each saturated node puts a block, all at the same moment.
bool Worker::bursts_at(Time due) const {
  const uint32_t seats = plan_.shape.ranks_per_node;
  if ((due - start_) / kBurstInterval % seats != self_.rank.value % seats) return false;
  return std::ranges::any_of(script_.faults, [&](const PlannedFault& planned) {
    const Incident incident = planned.incident(start_);
    return planned.fault.kind == FaultKind::kSaturate && incident.begin <= due &&
           due < incident.end && std::ranges::binary_search(planned.ranks, self_.rank);
  });
}

void Worker::write_sample(uint32_t index) {
  Sample sample{.index = index, .costs = std::exchange(costs_, {}), .stats = own_stats(store_)};
  caller_.take_measurements(sample);
  block_caller_.take_measurements(sample);
  burst_caller_.take_measurements(sample);
  samples_.append(sample);
}

}  // namespace holdfast::harness
