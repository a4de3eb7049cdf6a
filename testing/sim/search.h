#pragma once

#include <functional>
#include <map>
#include <string>

#include "testing/sim/trial.h"

namespace holdfast::sim {

struct SearchOptions {
  uint64_t first = 1;
  uint64_t last = 1000;
  bool overload_alone = false;  // As in draw_plan.
  uint32_t jobs = 1;
  size_t most_failures = 20;  // The search stops after this many.
  // Hears of each failure as it is found. Calls do not overlap.
  std::function<void(uint64_t seed, const std::string& violation)> on_failure;
};

struct SearchResult {
  uint64_t seeds = 0;
  TrialResult total;                               // Sums.
  std::map<std::string, uint64_t> seeds_reaching;  // By rare path.
  std::map<uint64_t, std::string> failures;        // By seed.
};

SearchResult search(const SearchOptions& options);

// The seed that the calling thread is running, for the report of a crash.
uint64_t seed_in_progress();

}  // namespace holdfast::sim
