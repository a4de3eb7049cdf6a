#include "testing/sim/measures/hot_keys.h"

#include <nlohmann/json.hpp>

#include "testing/sim/measures/meter.h"

namespace holdfast::sim {
namespace {

constexpr size_t kBlockBytes = size_t{8} << 20;

// One answer from each rank.
class Stampede {
 public:
  explicit Stampede(Cluster& cluster) : cluster_(cluster), left_(cluster.layout().size()) {}

  Answer answer() {
    return [this](std::optional<Outcome> outcome) {
      --left_;
      ++by_status_[std::string(harness::name_of(outcome.value().status))];
    };
  }

  // Runs the job until the last answer.
  Report measure() {
    const Instant began = cluster_.now();
    const Meter meter(cluster_);
    if (!cluster_.agenda().run_until([this] { return left_ == 0; }, 1min)) {
      throw Violation("deadline", "a call on a hot key was never answered");
    }
    Report report = {{"slowest_ms", milliseconds_of(cluster_.now() - began)},
                     {"answers", by_status_},
                     {"busiest_rank", meter.report()["busiest_rank"]}};
    cluster_.agenda().run_for(1s);
    return report;
  }

 private:
  Cluster& cluster_;
  size_t left_;
  std::map<std::string, uint64_t> by_status_;
};

Report wait_then_race(Cluster& cluster, Clients& clients) {
  Stampede race(cluster);
  for (Process& process : cluster.processes()) {
    const Answer woken = [&](std::optional<Outcome> outcome) {
      if (outcome.value().status != Status::kOk) return race.answer()(std::move(outcome));
      const Value claim = harness::make_value("winner", process.index(), harness::kStampBytes);
      clients.call(process, {.op = Op::kPutIf, .key = "winner", .value = claim}, race.answer());
    };
    clients.call(process, {.op = Op::kWait, .key = "go", .timeout = 30s}, woken);
  }
  cluster.agenda().run_for(1500ms);
  clients.call(cluster.process({}), {.op = Op::kPut, .key = "go", .value = Value::copy_of("now")});
  return race.measure();
}

Report all_call(Cluster& cluster, Clients& clients, const Call& call) {
  Stampede stampede(cluster);
  for (Process& process : cluster.processes()) clients.call(process, call, stampede.answer());
  return stampede.measure();
}

}  // namespace

Report measure_hot_keys(Cluster& cluster, Clients& clients) {
  Report report;
  report["wait_then_put_if"] = wait_then_race(cluster, clients);
  report["add"] = all_call(cluster, clients, {.op = Op::kAdd, .key = "arrived", .argument = 1});
  clients.call_and_wait(
      cluster.process({}),
      {.op = Op::kPut, .key = "mesh", .value = Value::hollow("mesh", kBlockBytes)});
  report["get_of_8_mb"] = all_call(cluster, clients, {.op = Op::kGet, .key = "mesh"});
  return report;
}

}  // namespace holdfast::sim
