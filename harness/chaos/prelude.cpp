// What a worker does for --costs: a rest and a race before the load, and readings during it.
#include <fmt/core.h>

#include "harness/chaos/observer.h"
#include "harness/chaos/worker.h"
#include "harness/load/resources.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;
using core::Op;

// How long before the load each step comes.
constexpr Duration kRestBegins = Plan::kPrelude - 1s;
constexpr Duration kRestEnds = 5s;
constexpr Duration kSignal = 3s;
constexpr Duration kFaultWindow = 3s;

}  // namespace

void Worker::rest_and_race(uint64_t opening_bytes) {
  Costs costs{.opening_bytes = opening_bytes};
  caller_.work_until(start_ - kRestBegins);
  meter_.read(own_stats(store_).messages_sent);
  caller_.work_until(start_ - kRestEnds);
  costs.idle.add(meter_.read(own_stats(store_).messages_sent));

  const std::string signal = fmt::format("{}signal", kControlPrefix);
  const std::string prize = fmt::format("{}prize", kControlPrefix);
  if (self_.rank == script_.observer) {
    caller_.work_until(start_ - kSignal);
    caller_.run({.op = Op::kPut, .key = signal}, start_);
  }
  caller_.run({.op = Op::kWait, .key = signal, .timeout = Plan::kPrelude}, start_);
  const Response result = caller_.run({.op = Op::kPutIf, .key = prize}, start_);
  costs.race = result.end - (start_ - kSignal);
  costs.race_winners = result.status == core::Status::kOk ? 1 : 0;
  costs.race_losers = result.status == core::Status::kConflict ? 1 : 0;
  costs_.append(costs);
}

void Worker::write_costs() {
  const core::Stats stats = own_stats(store_);
  const Effort effort = meter_.read(stats.messages_sent);
  const uint64_t held = private_bytes();
  Costs costs{.bytes_beyond_data = held - std::min(held, stats.memory_bytes),
              .sockets = meter_.sockets()};
  const Duration end = wall_time() - start_;
  const Duration begin = end - effort.length;
  // Not the reading that spans the prelude or a pause, nor the rush of calls after one.
  if (begin > Duration{} && effort.length > kCostsInterval / 2 && effort.length < kFaultWindow) {
    if (script_.strikes.empty() || end < script_.strikes.front().fault.at) costs.calm.add(effort);
    for (const Strike& strike : script_.strikes) {
      Efforts& struck = costs.struck.emplace_back();
      if (end > strike.fault.at && end < strike.fault.at + kFaultWindow) struck.add(effort);
    }
  }
  costs_.append(costs);
}

}  // namespace holdfast::harness
