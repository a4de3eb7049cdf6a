#pragma once

#include <map>
#include <string>
#include <vector>

#include "command/launcher/job.h"
#include "examples/tidewater/worker.h"
#include "testing/harness/checker/checker.h"

namespace holdfast::cli {

struct DemoPlan {
  tools::Shape shape;
  tidewater::Ensemble ensemble;
  Seconds step_time{};
  std::map<std::string, std::string> faults;  // As `chaos --fault` takes them, each with its story.
  bool narrate = false;
};

struct DemoResult {
  std::vector<std::vector<double>> final_states;
  int finished_once = 0;  // Tasks that the ledger has as done, and that no other rank finished.
  int taken_over = 0;
  int fenced = 0;
  size_t longest_route_hops = 0;
  harness::Verdict verdict;
};

// Runs Tidewater as real processes, applies the faults, and audits the store at the end. Throws if
// a rank fails by itself or the ensemble stops moving.
DemoResult run_demo_job(const DemoPlan& plan);

}  // namespace holdfast::cli
