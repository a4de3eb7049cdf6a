#pragma once

#include <map>
#include <ostream>
#include <string>

#include "testing/harness/history/history.h"
#include "testing/sim/trace.h"

namespace holdfast::sim {

struct TrialResult {
  std::string violation;  // Empty if there was none.
  uint64_t digest = 0;    // Of every message and its time: equal digests mean the same run.
  uint64_t calls = 0;
  uint64_t errors = 0;  // Calls that ended unavailable or unknown.
  uint64_t faults = 0;
  uint64_t events = 0;
  double seconds = 0;                          // Simulated.
  std::map<std::string, uint64_t> rare_paths;  // Stats::events of all processes.

  // Runs a step of a trial, and notes what ends it early. Returns whether nothing did.
  bool attempt(const Cluster& cluster, const std::function<void()>& step);
  void add_counts(Cluster& cluster, const harness::History& history);
};

// Runs one seed: a storm of calls and faults with safety checked throughout, then healing, and a
// demand for full recovery. Writes a trace if `trace` is given.
TrialResult run_trial(uint64_t seed, bool overload_alone = false, std::ostream* trace = nullptr,
                      const TraceFilter& filter = {});

}  // namespace holdfast::sim
