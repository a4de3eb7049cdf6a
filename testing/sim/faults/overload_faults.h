#pragma once

#include <deque>

#include "testing/sim/faults/plan.h"
#include "testing/sim/load/flood.h"
#include "testing/sim/load/load.h"
#include "testing/sim/measures/meter.h"

namespace holdfast::sim {

// Overload as a fault of a seed: floods whose every call goes into the history, links that
// slow down for a while, and machines that are weak throughout.
class OverloadFaults {
 public:
  OverloadFaults(Cluster& cluster, Injector& injector, Clients& clients, const Plan& plan,
                 uint64_t seed);

  void stop();
  // For a job that has met no other fault. Throws Violation unless it is calm within 2 s of the
  // floods' last answer, has suspended no healthy rank, and has left under 1% of their writes
  // unknown. A node that was slow may have been suspended once meanwhile, and must come back.
  void demand_no_harm();

 private:
  void plan_flood(uint32_t number);
  void plan_slow_links();
  void allow_one_suspension(const Ranks& slow, Span length);
  void weaken_machines();
  Ranks draw_ranks();

  Cluster& cluster_;
  Injector& injector_;
  Clients& clients_;
  const Plan& plan_;
  Dice dice_;
  Survey survey_;
  Load light_;
  std::deque<harness::Workload> workloads_;
  std::deque<Flood> floods_;
  uint64_t writes_ = 0;
  Ranks slow_;                // Their nodes were given under half the speed of another.
  Instant probation_ends_{};  // Theirs, at the latest.
  int64_t allowed_suspensions_ = 0;
  bool stopped_ = false;
};

}  // namespace holdfast::sim
