#pragma once

#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "testing/harness/chaos/plan.h"
#include "testing/harness/chaos/report/time_spent.h"
#include "testing/harness/chaos/report/weak_spots.h"
#include "testing/harness/chaos/timeline.h"

namespace holdfast::harness {

// The time from one event of the script (the load's start, a burst, or a fault's start or end) to
// the next. A stall counts in the phase in which it ends.
struct Phase {
  std::string event;
  Duration begin{};
  Tick load;
  uint64_t views = 0;
  uint64_t healthy_suspensions = 0;
};

struct Criterion {
  bool is_met = false;
  std::string text;
};

// The verdict on a chaos run, and what its faults cost. "Calm" is the time before the first fault
// or burst, less the first second, in which links are still being made.
struct Report {
  Report(const History& history, Timeline merged);

  Timeline timeline;
  Plan plan;
  Script script;
  Verdict verdict;

  std::vector<Phase> phases;
  std::vector<StageTime> stages;
  WeakSpots weak_spots;
  MachineReading calm_cores;
  Tick whole;
  Tick calm;
  Tick struck;  // From the first fault on.
  Tick repair;  // The ticks in which copies moved.
  // The same, without ticks in which ranks were suspended or a range could not serve.
  Tick settled_repair;
  double calm_calls_per_second = 0;
  double calm_requests_per_second = 0;
  double peak_requests_per_second = 0;  // In any one second from the first fault on.
  // What ranks that were away with their data lacked on their return. An estimate, if the history
  // is a sample.
  uint64_t missed_bytes = 0;
  std::optional<Duration> full_copies;  // From the last fault's start, if they came to be.
  uint32_t fewest_copies = 0;           // At any time.
  uint64_t healthy_suspensions = 0;
  // Of the load's recorded calls, on any rank.
  double failed_reads_share = 0;
  double failed_writes_share = 0;

  [[nodiscard]] std::vector<Criterion> criteria() const;  // Empty unless plan.is_acceptance.
  [[nodiscard]] bool ok() const;

  // From the end of the audit, if any rank closed.
  [[nodiscard]] std::optional<Duration> closing() const;

 private:
  void list_phases();
  Phase& phase_at(Duration time);
  void measure_load();
  void measure_absences(const History& history);
  void measure_failures(const History& history);
  void measure_views();
  void judge(const History& history);
  void judge_fragments();
};

std::string to_text(const Report& report);
void to_json(nlohmann::ordered_json& json, const Report& report);
std::string to_svg(const Report& report);

}  // namespace holdfast::harness
