#include "testing/sim/trial.h"

#include <fmt/format.h>

#include "testing/sim/checks/finale.h"
#include "testing/sim/checks/invariants.h"
#include "testing/sim/checks/memory_rules.h"
#include "testing/sim/checks/second_lives.h"
#include "testing/sim/faults/memory_faults.h"
#include "testing/sim/faults/nemesis.h"
#include "testing/sim/faults/overload_faults.h"
#include "testing/sim/faults/slow_snapshots.h"
#include "testing/sim/scarce_trial.h"

namespace holdfast::sim {
namespace {

constexpr int kCallsOfSecondLife = 200;

// One seed's run. It watches the cluster only to take the digest and to count.
class Trial final : Observer {
 public:
  Trial(uint64_t seed, bool overload_alone)
      : plan_(draw_plan(seed, overload_alone)),
        dice_(~seed),
        cluster_(plan_.job, dice_.next()),
        invariants_(cluster_),
        injector_(cluster_, history_, dice_.next()),
        clients_(cluster_, history_, plan_.workload, dice_.next()),
        departures_(cluster_),
        nemesis_(cluster_, injector_, clients_, departures_, plan_, dice_.next()),
        aftermath_(cluster_, clients_, dice_.next()) {
    const uint64_t side_seed = seed + (uint64_t{1} << 63);
    if (plan_.overload != Overload::kAlone)
      memory_faults_.emplace(cluster_, plan_.storm, side_seed);
    if (plan_.overload != Overload::kNone) {
      overloads_.emplace(cluster_, injector_, clients_, plan_, ~side_seed);
    }
    if (plan_.time_per_saved_page > Span{}) {
      snapshots_.emplace(cluster_, plan_.time_per_saved_page, plan_.cut_patience);
    }
    clients_.retry(plan_.retrying_share, plan_.retry_for);
    cluster_.watch(*this);
  }

  void trace_to(std::ostream& out, const TraceFilter& filter) {
    trace_.emplace(cluster_, filter, out << describe(plan_) << '\n');
  }

  TrialResult run() {
    const bool recovered = attempt(&Trial::storm) && attempt(&Trial::recover) &&
                           attempt(&Trial::audit) && attempt(&Trial::live_again);
    if (!recovered && result_.violation.empty()) attempt(&Trial::audit_what_is_left);
    // A wrong answer is the better report, so it replaces any other.
    if (attempt(&Trial::check) && recovered) attempt(&Trial::end);

    result_.add_counts(cluster_, history_);
    return result_;
  }

 private:
  void on_send(const Process& from, Member to, const Envelope& envelope) override {
    for (const uint64_t word :
         {static_cast<uint64_t>(cluster_.now().count()), from.traffic().bytes_sent,
          uint64_t{to.rank.value}, uint64_t{envelope.message.index()}}) {
      result_.digest = harness::Random::mix(result_.digest + word);
    }
  }

  // Counts the faults that a search must be able to say it has made.
  void on_fault(std::string_view text) override {
    if (history_.incidents.empty() || history_.incidents.back().label != text) return;
    if (text.starts_with(kStoppedClockLabel)) ++result_.rare_paths["(stopped clock)"];
    const auto is_victim = [&](Member member) {
      return std::ranges::count(history_.incidents.back().victims, member.rank) > 0 &&
             cluster_.view().is_up(member);
    };
    for (RangeId id; id.value < cluster_.layout().size(); id = id.next()) {
      const RangeState& range = cluster_.view().range(id);
      if (!range.fillers.empty() && std::ranges::any_of(range.list(), is_victim))
        ++result_.rare_paths["(fault in a fill)"];
    }
  }

  void on_old_values(RangeId /*range*/) override {
    result_.rare_paths["(old values accepted)"] = 1;
  }

  bool attempt(void (Trial::*step)()) {
    return result_.attempt(cluster_, [&] { (this->*step)(); });
  }

  void storm() {
    // With its council gone a job only waits, so the user steps in early.
    while (cluster_.now() < plan_.storm && (plan_.recovers() || !aftermath_.council_is_lost())) {
      cluster_.agenda().run_for(100ms);
    }
    nemesis_.stop();
    if (nemesis_.struck_benches() > 0) ++result_.rare_paths["(holders struck during a bench)"];
    departures_.stop_restarts();
    injector_.heal();
    if (memory_faults_) memory_faults_->heal();
    if (snapshots_) {
      snapshots_->stop();
      cluster_.agenda().run_for(plan_.time_per_saved_page);
      if (snapshots_->saved() > 0) ++result_.rare_paths["(slowly saved)"];
    }
    if (!overloads_) return;
    // Faster links would clear away any storm, so they stay narrow until the job is usable.
    overloads_->stop();
    cluster_.network().set_rate(plan_.job.model.node_bytes_per_second);
    ++result_.rare_paths[plan_.overload == Overload::kAlone ? "(overload alone)"
                                                            : "(overload among faults)"];
    if (plan_.overload == Overload::kAlone) overloads_->demand_no_harm();
  }

  void recover() {
    aftermath_.recover_if_needed();
    aftermath_.demand_usable();
    cluster_.network().calm();
    aftermath_.demand_everyone_back();
    if (!plan_.short_of_memory) aftermath_.demand_full_copies();
  }

  void audit() {
    if (plan_.strikes_again && !aftermath_.any_lost()) {
      strike_within_promise(cluster_, injector_, aftermath_, dice_);
      recover();
    }
    aftermath_.demand_rest();
    aftermath_.demand_everyone_back();
    aftermath_.audit(std::vector(history_.keys()));
  }

  void audit_what_is_left() { aftermath_.audit_what_is_left(std::vector(history_.keys())); }

  // Ranges that were lost or went back must be as good as any other from then on.
  void live_again() {
    for (RangeId id; id.value < cluster_.layout().size(); id = id.next()) {
      if (aftermath_.has_lost_keys(id)) lives_.note_reset(id);
    }
    if (lives_.empty()) return;
    for (const std::string& key : history_.keys()) {
      if (!aftermath_.is_key_lost(key)) lives_.note_survivor(key);
    }
    ++result_.rare_paths["(second life)"];
    aftermath_.reset_lost_ranges(std::vector(history_.keys()));
    aftermath_.demand_settled();
    aftermath_.demand_rest();
    lives_.begin_on_old_values();
    aftermath_.audit(std::vector(history_.keys()));
    for (int calls = 0; calls < kCallsOfSecondLife; ++calls) {
      Process* process =
          cluster_.find(cluster_.view().member({dice_.below(cluster_.layout().size())}));
      if (process != nullptr) clients_.act(*process);
      cluster_.agenda().run_for(dice_.up_to(4 * cluster_.model().latency));
    }
    aftermath_.demand_rest();
    aftermath_.audit(std::vector(history_.keys()));
  }

  void check() { lives_.check(); }

  void end() {
    if (!plan_.short_of_memory) aftermath_.demand_full_copies();
    cluster_.agenda().run_for(1s);
    aftermath_.demand_settled();
    const Epoch at_rest = cluster_.view().epoch();
    // A drain from the storm may have been granted only now.
    if (has_lost_ranks_to_a_drain(cluster_.view())) aftermath_.demand_everyone_back();
    const std::string hot_key = clients_.workload_of(cluster_.process({})).key(0);
    for (Rank rank; rank.value < cluster_.layout().size(); rank = rank.next()) {
      clients_.call(*cluster_.find(cluster_.view().member(rank)), {.op = Op::kPut, .key = hot_key});
    }
    aftermath_.demand_rest();
    // An accusation from the storm can arrive seconds late, and suspend a rank for a moment.
    if (cluster_.view().epoch() != at_rest) {
      aftermath_.demand_everyone_back();
      if (!plan_.short_of_memory) aftermath_.demand_full_copies();
      aftermath_.demand_rest();
    }
    check_copies_agree(cluster_);
    if (!plan_.short_of_memory)
      check_nothing_lingers(cluster_, cluster_.layout().range_of(hot_key));
    aftermath_.demand_no_leaks();
    check_lookup(cluster_, clients_, dice_);
    if (!plan_.closes) return;
    if (dice_.chance(0.3) &&
        sleep_through_rolling_restart(cluster_, departures_, aftermath_, dice_)) {
      ++result_.rare_paths["(rolling restart)"];
    }
    close_job(cluster_, injector_, clients_, dice_);
  }

  Plan plan_;
  Dice dice_;
  Cluster cluster_;
  harness::History history_;
  Invariants invariants_;
  MemoryRules memory_rules_{cluster_, plan_.job.settings.memory_budget};
  Injector injector_;
  Clients clients_;
  Departures departures_;
  Nemesis nemesis_;
  Aftermath aftermath_;
  std::optional<MemoryFaults> memory_faults_;
  std::optional<OverloadFaults> overloads_;
  std::optional<SlowSnapshots> snapshots_;
  std::optional<Trace> trace_;
  SecondLives lives_{history_, cluster_};
  TrialResult result_;
};

}  // namespace

bool TrialResult::attempt(const Cluster& cluster, const std::function<void()>& step) {
  try {
    step();
    return true;
  } catch (const BeyondRecovery& reason) {
    ++rare_paths[fmt::format("({})", reason.what())];
  } catch (const Violation& broken) {
    violation = fmt::format("{} (at {:.6f} s)", broken.what(), seconds_of(cluster.now()));
  }
  return false;
}

void TrialResult::add_counts(Cluster& cluster, const harness::History& history) {
  calls = history.records.size();
  faults = history.incidents.size();
  events = cluster.agenda().events_run();
  seconds = seconds_of(cluster.now());
  for (const Process& process : cluster.processes()) {
    const Stats stats = process.stats();
    errors += stats.errors;
    if (stats.walks > 0) rare_paths["(get answered by a walk)"] += stats.walks;
    for (const auto& [name, count] : stats.events) rare_paths[name] += count;
  }
}

TrialResult run_trial(uint64_t seed, bool overload_alone, std::ostream* trace,
                      const TraceFilter& filter) {
  if (seed >= kFirstScarceSeed && seed < kFirstFullSeed && !overload_alone)
    return run_scarce_trial(seed, trace, filter);
  Trial trial(seed, overload_alone);
  if (trace != nullptr) trial.trace_to(*trace, filter);
  return trial.run();
}

}  // namespace holdfast::sim
