#include "testing/sim/ensemble/ensemble_costs.h"

#include <absl/container/flat_hash_map.h>

#include <list>

#include "client/recipes/barrier.h"
#include "client/recipes/ledger.h"
#include "testing/sim/ensemble/program.h"
#include "testing/sim/network/hardware.h"

namespace holdfast::sim {
namespace {

// Counts the requests that reach each key's primary, so reads that hops have merged count once.
struct RequestsByKey : Observer {
  void on_receive(const Process& at, Member /*from*/, const Envelope& envelope) override {
    const auto* request = std::get_if<Request>(&envelope.message);
    if (request != nullptr && request->target == at.rank() && at_work) ++counts[request->key];
  }

  bool at_work = false;
  absl::flat_hash_map<std::string, uint64_t> counts;
};

Job ensemble_job(uint32_t nodes) {
  return {.sites = uniform_sites(nodes, 8, std::clamp(nodes / 8, 1U, 64U)),
          .model = servers_on({})};
}

}  // namespace

EnsembleCosts measure_ensemble(uint32_t nodes, int64_t tasks, uint64_t tasks_per_rank,
                               Duration slow_task) {
  RequestsByKey requests;
  Cluster cluster(ensemble_job(nodes), 1);
  cluster.agenda().run_for(3s);
  Program::CrewByEpoch crews;
  // A program outlives its end, since the agenda may still name it.
  std::list<Program> programs;
  const auto on_all = [&](const std::function<void(Program&)>& body) {
    const Instant begin = cluster.now();
    size_t running = cluster.layout().size();
    for (Process& process : cluster.processes()) {
      programs.emplace_back(cluster, process, crews, 60s, programs.size(), [&](Program& self) {
        body(self);
        --running;
      });
    }
    if (!cluster.agenda().run_until([&] { return running == 0; }, 10min)) {
      throw Violation("ensemble", "it never ends");
    }
    return cluster.now() - begin;
  };

  EnsembleCosts costs;
  costs.barrier = on_all([&](Program& self) {
    if (barrier(self, "barrier", kNever)->size() != cluster.layout().size()) {
      throw Violation("barrier", "it left a rank out");
    }
  });
  constexpr uint32_t kPlainCalls = 8;
  on_all([&](Program& self) {
    const Instant began = cluster.now();
    for (uint32_t own = 0; own < kPlainCalls; ++own) {
      self.run({Op::kPutIf, std::to_string(self.random()), Value::copy_of("mine")});
    }
    costs.put_if += cluster.now() - began;
  });
  costs.put_if /= kPlainCalls * cluster.layout().size();

  cluster.watch(requests);
  const Instant all_open = cluster.now() + 100ms;
  on_all([&](Program& self) {
    Ledger ledger(self, "ledger", tasks, 60s);
    self.sleep(std::chrono::ceil<Duration>(all_open - cluster.now()));
    requests.at_work = true;
    self.on_call = [&](const Call&) { ++costs.calls; };
    for (uint64_t own = 0; own < tasks_per_rank; ++own) {
      const Instant asked = cluster.now();
      const std::optional<TaskClaim> claim = ledger.claim();
      if (!claim) break;
      costs.claim += cluster.now() - asked;
      if (own == 0 && self.process().rank() == Rank{0}) self.sleep(slow_task);
      costs.finished += ledger.finish(*claim, "result") ? 1 : 0;
    }
  });
  costs.ledger = cluster.now() - all_open;
  for (const auto& [key, count] : requests.counts) {
    if (std::tie(count, key) <= std::tie(costs.busiest_key_calls, costs.busiest_key)) continue;
    costs.busiest_key_calls = count;
    costs.busiest_key = key;
  }
  costs.claim /= std::max<int64_t>(costs.finished, 1);
  return costs;
}

TakeoverCosts measure_takeover(uint32_t nodes, Duration task_time, bool loses_power) {
  Cluster cluster(ensemble_job(nodes), 1);
  cluster.agenda().run_for(3s);
  Program::CrewByEpoch crews;
  std::list<Program> programs;
  uint32_t running = cluster.layout().size();
  for (Process& process : cluster.processes()) {
    programs.emplace_back(cluster, process, crews, 60s, programs.size(), [&](Program& self) {
      Ledger ledger(self, "ledger", cluster.layout().size(), 60s);
      while (const std::optional<TaskClaim> claim = ledger.claim()) {
        self.sleep(task_time);
        ledger.finish(*claim, "result");
      }
      --running;
    });
  }
  const Instant earliest_end = cluster.now() + 2 * task_time;
  cluster.agenda().run_for(task_time / 2);
  TakeoverCosts costs;
  for (Process& process : cluster.processes()) {
    if (cluster.layout().domain_of(process.rank()) != DomainId{}) continue;
    loses_power ? cluster.power_off(process) : cluster.kill(process);
    ++costs.victims;
  }
  if (!cluster.agenda().run_until([&] { return running == costs.victims; }, 10min)) {
    throw Violation("ensemble", "it never ends");
  }
  costs.delay = cluster.now() - earliest_end;
  return costs;
}

}  // namespace holdfast::sim
