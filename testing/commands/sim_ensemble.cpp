#include "testing/commands/sim_ensemble.h"

#include <fmt/format.h>

#include "testing/sim/cluster.h"
#include "testing/sim/ensemble/ensemble_costs.h"
#include "testing/sim/ensemble/ensemble_trial.h"

namespace holdfast::cli {

void SimEnsemble::declare(CLI::App& sim) {
  CLI::App& app =
      *sim.add_subcommand("ensemble", "Check arrays, checkpoints, barriers and ledgers in faults");
  app.option_defaults()->always_capture_default();
  app.add_option("--first-seed", first_seed_, "Where the search begins");
  app.add_option("--count", seeds_, "Seeds to search");
  auto* nodes = app.add_option("--nodes", nodes_, "Instead, time a calm job of 8 ranks a node")
                    ->check(CLI::Range(1, 2500));
  app.add_option("--tasks", tasks_, "In its ledger")->needs(nodes);
  app.add_option("--tasks-per-rank", tasks_per_rank_, "A rank stops after so many")->needs(nodes);
  app.add_option("--slow-task", slow_task_seconds_, "Seconds that one task takes")
      ->needs(nodes)
      ->check(CLI::Range(0, 50));
  app.add_option("--lose-domain", lose_domain_,
                 "Instead, time the takeover of its tasks, which are all slow")
      ->needs("--slow-task")
      ->check(CLI::IsMember({"kill", "power"}));
  command_ = &app;
}

int SimEnsemble::run() const {
  if (nodes_ == 0) return search();
  measure();
  return 0;
}

int SimEnsemble::search() const {
  std::map<std::string_view, uint64_t> counts;
  uint64_t failures = 0;
  for (uint64_t seed = first_seed_; seed < first_seed_ + seeds_; ++seed) {
    try {
      sim::try_ensemble(seed, counts);
    } catch (const sim::Violation& violation) {
      fmt::print("seed {}: {}\n", seed, violation.what());
      ++failures;
    }
  }
  for (const auto& [name, count] : counts) fmt::print("{:<26}{:>10}\n", name, count);
  fmt::print("{} of {} seeds failed\n", failures, seeds_);
  return failures == 0 ? 0 : 1;
}

void SimEnsemble::measure() const {
  if (!lose_domain_.empty()) {
    const sim::TakeoverCosts costs = sim::measure_takeover(
        nodes_, std::chrono::seconds(slow_task_seconds_), lose_domain_ == "power");
    fmt::print("Simulated, on {} ranks\nTaking over from {} of them delayed the end by {:.2f} s\n",
               nodes_ * 8, costs.victims, sim::seconds_of(costs.delay));
    return;
  }
  const sim::EnsembleCosts costs = sim::measure_ensemble(nodes_, tasks_, tasks_per_rank_,
                                                         std::chrono::seconds(slow_task_seconds_));
  fmt::print("Simulated, on {} ranks\nBarrier  {:.1f} ms\n", nodes_ * 8,
             sim::seconds_of(costs.barrier) * 1e3);
  fmt::print("Ledger   {} of {} tasks in {:.1f} ms, by {} calls; at most {} on one key, {:?}\n",
             costs.finished, tasks_, sim::seconds_of(costs.ledger) * 1e3, costs.calls,
             costs.busiest_key_calls, costs.busiest_key);
  fmt::print("Claim    {:.0f} us on average, and a plain put_if {:.0f}\n",
             sim::seconds_of(costs.claim) * 1e6, sim::seconds_of(costs.put_if) * 1e6);
}

}  // namespace holdfast::cli
