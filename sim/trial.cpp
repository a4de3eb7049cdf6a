#include "sim/trial.h"

#include <fmt/core.h>

#include "sim/aftermath.h"
#include "sim/invariants.h"
#include "sim/nemesis.h"

namespace holdfast::sim {
namespace {

class Digest final : public Observer {
 public:
  explicit Digest(const Cluster& cluster) : cluster_(cluster) {}
  void on_send(const Process& from, Member to, const Envelope& envelope) override {
    for (const uint64_t word :
         {static_cast<uint64_t>(cluster_.now().count()), from.traffic().bytes_sent,
          uint64_t{to.rank.value}, uint64_t{envelope.message.index()}}) {
      value = harness::Random::mix(value + word);
    }
  }
  uint64_t value = 0;

 private:
  const Cluster& cluster_;
};

void run_storm(Cluster& cluster, const Plan& plan, Aftermath& aftermath, Nemesis& nemesis,
               Injector& injector) {
  // With its council gone a job only waits, so the user steps in early.
  while (cluster.now() < plan.storm && !aftermath.council_is_lost())
    cluster.agenda().run_for(100ms);
  nemesis.stop();
  injector.heal();
}

void demand_recovery(const Plan& plan, Aftermath& aftermath, const harness::History& history) {
  aftermath.recover_if_needed();
  // Survivors with full memory may have no room for another copy.
  if (plan.short_of_memory) aftermath.demand_everyone_back();
  aftermath.demand_usable();
  aftermath.demand_everyone_back();
  if (!plan.short_of_memory) aftermath.demand_full_copies();
  aftermath.demand_rest();
  aftermath.demand_everyone_back();
  aftermath.audit(std::vector(history.keys()));
}

void demand_clean_end(Cluster& cluster, const Plan& plan, Clients& clients, Aftermath& aftermath) {
  aftermath.reset_lost_ranges();
  if (!plan.short_of_memory) aftermath.demand_full_copies();
  cluster.agenda().run_for(1s);  // Writes that waited for a lost range settle first.
  const std::string hot_key = clients.workload_of(cluster.process({})).key(0);
  for (Rank rank; rank.value < cluster.layout().size(); rank = rank.next()) {
    clients.call(*cluster.find(cluster.view().member(rank)), {.op = Op::kPut, .key = hot_key});
  }
  cluster.agenda().run_for(1s);
  check_copies_agree(cluster);
  if (!plan.short_of_memory) check_nothing_lingers(cluster, cluster.layout().range_of(hot_key));
  if (plan.closes) aftermath.demand_close();
}

}  // namespace

TrialResult run_trial(uint64_t seed, std::ostream* trace, const TraceFilter& filter) {
  const Plan plan = draw_plan(seed);
  Dice dice(~seed);
  Cluster cluster(plan.job, dice.next());
  std::optional<Trace> tracer;
  if (trace != nullptr) tracer.emplace(cluster, filter, *trace << describe(plan) << '\n');
  harness::History history;
  Digest digest(cluster);
  cluster.watch(digest);
  Invariants invariants(cluster);
  Injector injector(cluster, history, dice.next());
  Clients clients(cluster, history, plan.workload, dice.next());
  Nemesis nemesis(cluster, injector, clients, plan, dice.next());
  Aftermath aftermath(cluster, clients, dice.next());

  TrialResult result;
  const auto attempt = [&](const std::function<void()>& step) {
    try {
      step();
      return true;
    } catch (const BeyondRecovery& reason) {
      ++result.rare_paths[fmt::format("({})", reason.what())];
    } catch (const Violation& violation) {
      result.violation =
          fmt::format("{} (at {:.6f} s)", violation.what(), seconds_of(cluster.now()));
    }
    return false;
  };
  const bool recovered = attempt([&] {
    run_storm(cluster, plan, aftermath, nemesis, injector);
    demand_recovery(plan, aftermath, history);
  });
  // A wrong answer is the better report, so it replaces any other.
  if (attempt([&] { check_history(history); }) && recovered) {
    attempt([&] { demand_clean_end(cluster, plan, clients, aftermath); });
  }

  result.digest = digest.value;
  result.calls = history.records.size();
  result.faults = history.incidents.size();
  result.events = cluster.agenda().events_run();
  result.seconds = seconds_of(cluster.now());
  for (const Process& process : cluster.processes()) {
    const Stats stats = process.stats();
    result.errors += stats.errors;
    for (const auto& [name, count] : stats.events) result.rare_paths[name] += count;
  }
  return result;
}

}  // namespace holdfast::sim
