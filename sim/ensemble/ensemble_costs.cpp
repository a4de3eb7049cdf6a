#include "sim/ensemble/ensemble_costs.h"

#include <absl/container/flat_hash_map.h>

#include <list>

#include "recipes/barrier.h"
#include "recipes/ledger.h"
#include "sim/ensemble/program.h"
#include "sim/hardware.h"

namespace holdfast::sim {

EnsembleCosts measure_ensemble(uint32_t nodes, int64_t tasks, uint64_t tasks_per_rank) {
  Cluster cluster(
      {.sites = uniform_sites(nodes, 8, std::clamp(nodes / 8, 1U, 64U)), .model = servers_on({})},
      1);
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
  absl::flat_hash_map<std::string, uint64_t> calls_by_key;
  costs.ledger = on_all([&](Program& self) {
    Ledger ledger(self, "ledger", tasks, 60s);
    self.on_call = [&](const Call& call) {
      ++costs.calls;
      if (call.op == Op::kWait) return;
      costs.busiest_key_calls = std::max(costs.busiest_key_calls, ++calls_by_key[call.key]);
    };
    for (uint64_t own = 0; own < tasks_per_rank; ++own) {
      const std::optional<TaskClaim> claim = ledger.claim();
      if (!claim) break;
      costs.finished += ledger.finish(*claim, "result") ? 1 : 0;
    }
  });
  return costs;
}

}  // namespace holdfast::sim
