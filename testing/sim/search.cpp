#include "testing/sim/search.h"

#include <mutex>
#include <thread>

namespace holdfast::sim {
namespace {

thread_local uint64_t current_seed = 0;

TrialResult run_catching(uint64_t seed, bool overload_alone) {
  current_seed = seed;
  try {
    return run_trial(seed, overload_alone);
  } catch (const std::exception& error) {
    return {.violation = std::string("exception: ") + error.what()};
  }
}

void add(SearchResult& sum, const TrialResult& trial) {
  ++sum.seeds;
  sum.total.calls += trial.calls;
  sum.total.errors += trial.errors;
  sum.total.faults += trial.faults;
  sum.total.events += trial.events;
  sum.total.seconds += trial.seconds;
  for (const auto& [name, count] : trial.rare_paths) {
    sum.total.rare_paths[name] += count;
    ++sum.seeds_reaching[name];
  }
}

}  // namespace

SearchResult search(const SearchOptions& options) {
  SearchResult result;
  std::mutex mutex;
  uint64_t next = options.first;
  const auto work = [&] {
    std::unique_lock lock(mutex);
    while (next <= options.last && result.failures.size() < options.most_failures) {
      const uint64_t seed = next++;
      lock.unlock();
      const TrialResult trial = run_catching(seed, options.overload_alone);
      lock.lock();
      add(result, trial);
      if (trial.violation.empty()) continue;
      result.failures[seed] = trial.violation;
      if (options.on_failure) options.on_failure(seed, trial.violation);
    }
  };
  std::vector<std::jthread> workers;
  for (uint32_t job = 0; job < options.jobs; ++job) workers.emplace_back(work);
  workers.clear();
  return result;
}

uint64_t seed_in_progress() { return current_seed; }

}  // namespace holdfast::sim
