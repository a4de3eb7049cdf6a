#pragma once

#include <sys/types.h>

#include <vector>

#include "testing/harness/bench/coordinator.h"
#include "testing/harness/bench/plan.h"
#include "testing/harness/bench/step.h"

namespace holdfast::bench {

using Report = nlohmann::ordered_json;

// One client's part in a run. Its figures are summed into client 0's report.
class Run {
 public:
  // `servers` are the store's other processes. Client 0 adds their CPU time and memory to its own.
  Run(Plan plan, TargetFactory make_target, uint32_t rank, uint32_t size,
      std::vector<pid_t> servers = {});

  // Puts every key once.
  void fill();
  // Applies the plan's load. `rate_alone` is work_rate(), if the mode is compute.
  void measure(double rate_alone = 0);
  // Reports the private memory of all processes, as `name`.
  void measure_memory(const char* name);
  // Sums every client's tally, and reports it as `name`.
  void record(const char* name, const Tally& mine, size_t value_bytes);
  // On client 0, prints the report and returns 1 if a call failed or an answer was wrong.
  [[nodiscard]] int finish() const;

  [[nodiscard]] Coordinator& coordinator() { return coordinator_; }
  [[nodiscard]] Report& report() { return report_; }

 private:
  Tally apply_load(Clock::time_point start, double seconds);
  [[nodiscard]] double cpu_seconds() const;
  double sum(double mine);

  Plan plan_;
  TargetFactory make_target_;
  Coordinator coordinator_;
  Client client_;
  std::optional<Stepper> stepper_;
  std::vector<pid_t> processes_;
  uint64_t work_done_ = 0;
  uint64_t problems_ = 0;
  Report report_;
};

// Computes for `seconds`, and returns the pieces of work done in a second.
double work_rate(double seconds);

}  // namespace holdfast::bench
