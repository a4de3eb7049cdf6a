#pragma once

#include "testing/sim/faults/injector.h"
#include "testing/sim/load/clients.h"

namespace holdfast::sim {

inline constexpr Span kPromisedRecovery = 30s;

// The job cannot be brought back in full. Aftermath::audit_what_is_left() still applies.
struct BeyondRecovery : std::runtime_error {
  using std::runtime_error::runtime_error;
};

// What a job must do once its faults have been healed. Each step throws Violation if it does not.
class Aftermath {
 public:
  Aftermath(Cluster& cluster, Clients& clients, uint64_t seed);

  // Runs `holdfast recover`, if deaths have left the council without a majority.
  void recover_if_needed();
  [[nodiscard]] bool survivors_span_floor();
  void restart_the_dead();
  // Promise 5, for every range that still has a holder.
  void demand_usable();
  void demand_everyone_back();
  void demand_full_copies();  // And that every block would survive any promised fault.
  void demand_no_leaks();     // Of fragments.
  void demand_rest();         // Calls and copying have ended.
  void demand_settled();      // No write can land any more. Lost ranges must have been reset.
  // Reads every key for the history. A key of a lost range must be unavailable.
  void audit(const std::vector<std::string>& keys);
  // After BeyondRecovery: a job that has ended has done so on every rank, and one that runs is
  // read.
  void audit_what_is_left(const std::vector<std::string>& keys);
  // Then every key of theirs must be absent, and every other as it was.
  void reset_lost_ranges(const std::vector<std::string>& keys);

  [[nodiscard]] bool council_is_lost();             // Half of it or more has no process.
  [[nodiscard]] bool is_lost(RangeId range);        // No process has its oldest rows.
  [[nodiscard]] bool has_lost_keys(RangeId range);  // That, or a block has too few fragments.
  [[nodiscard]] bool is_key_lost(const std::string& key);
  [[nodiscard]] bool any_lost();
  [[nodiscard]] std::string probe_key(RangeId range) const {
    return harness::probe_key(probes_[range.value]);
  }

 private:
  void demand(std::string_view property, Span limit, const std::function<std::string()>& lack);
  void audit_key(const std::string& key, const std::shared_ptr<size_t>& left);
  void probe(RangeId range, const std::weak_ptr<std::vector<bool>>& wanted);
  // `at_risk` are the ranges whose latest holders have all died in views that no survivor has.
  void recover(bool reset_lost, const std::set<RangeId>& at_risk = {});
  void accept_old_values_of(std::set<RangeId> ranges);  // And of those in doubt.
  [[nodiscard]] bool asks_for_flag(Status status, const Ranks& gone);
  [[nodiscard]] Ranks ranks_without_process();
  [[nodiscard]] std::set<RangeId> ranges_in_doubt();
  [[nodiscard]] bool dead_were_too_few(const Ranks& dead) const;
  [[nodiscard]] Members survivors();  // Those that run, and stay or wait.
  void erase_lost_blocks();
  void stop_if_ended() const;
  [[nodiscard]] bool restart_awaits_word();
  void act_on_lack_of_hardware();
  [[nodiscard]] Process& any_survivor();

  Cluster& cluster_;
  Clients& clients_;
  Dice dice_;
  uint64_t pleas_for_room_ = 0;  // Those that have been acted on.
  std::vector<uint32_t> probes_;
};

}  // namespace holdfast::sim
