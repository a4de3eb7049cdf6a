// What a worker does for --costs: idle time and a race before the load, then readings.
#include <fmt/format.h>

#include "testing/harness/chaos/worker/observer.h"
#include "testing/harness/chaos/worker/worker.h"
#include "testing/harness/load/resources.h"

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

void Worker::measure_idling_and_race(uint64_t opening_bytes) {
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
  costs_.merge(costs);
}

void Worker::read_costs() {
  const core::Stats stats = own_stats(store_);
  const Usage usage = meter_.read(stats.messages_sent);
  const uint64_t held = private_bytes();
  Costs costs{.bytes_beyond_data = held - std::min(held, stats.memory_bytes),
              .sockets = meter_.sockets()};
  const Duration end = wall_time() - start_;
  const Duration begin = end - usage.length;
  // Skips a reading that is too long, as it spans the time before the load or a pause, and one that
  // is too short, as it holds the calls that had waited for a pause to end.
  if (begin > Duration{} && usage.length > kCostsInterval / 2 && usage.length < kFaultWindow) {
    if (script_.faults.empty() || end < script_.faults.front().fault.at) costs.calm.add(usage);
    for (const PlannedFault& planned : script_.faults) {
      UsageSummary& struck = costs.struck.emplace_back();
      if (end > planned.fault.at && end < planned.fault.at + kFaultWindow) struck.add(usage);
    }
  }
  costs_.merge(costs);
}

}  // namespace holdfast::harness
