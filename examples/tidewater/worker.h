#pragma once

#include <chrono>
#include <functional>
#include <vector>

#include "ensemble.h"
#include "ledger.h"

namespace tidewater {

// The hot key, which every rank polls. It reads "12 7 0": the step, who wrote it, and the shift.
inline constexpr const char* kStepKey = "step";

struct Step {
  int number = 0;  // Ensemble::steps at the end.
  int shift = 0;   // How many times the members have moved on to the next rank in this step.
  std::uint64_t version = 0;
};

struct Event {
  enum class Kind {
    kFinished,
    kTookOver,  // It claimed a task that another rank had begun.
    kFenced,    // It found that its task had been taken over, and threw its work away.
  };
  Kind kind;
  Task task;
  int rank;
};

// One rank's part in running an ensemble. It keeps nothing that the store does not have, so any
// rank can carry on any member from its last block.
class Worker {
 public:
  struct Settings {
    Ensemble ensemble;
    // Stands in for a larger model: a rank's first task of a step takes at least this long.
    holdfast::Seconds step_time{};
    std::function<void(const Event&)> report;
  };

  Worker(holdfast::Store& store, const PatientStore& calls, Settings settings);

  // Returns when every member has been through every step.
  void run();
  // Whether this rank is the first that is up, which opens each step.
  [[nodiscard]] bool leads() { return owner_of(0, store_.down_ranks().value()) == store_.rank(); }

 private:
  [[nodiscard]] int owner_of(int member, const std::vector<int>& down) const;
  void attempt(Task task);
  void replace_step(int number, int shift);
  [[nodiscard]] bool compute_and_save(Task task, std::uint64_t claim);
  [[nodiscard]] bool is_done(Task task);

  holdfast::Store& store_;
  const PatientStore& calls_;
  Ledger ledger_;
  Settings settings_;
  Step step_{.number = -1};
  std::vector<bool> done_;  // The members known to be through the current step.
  std::chrono::steady_clock::time_point step_began_;
};

Step current_step(const PatientStore& calls);
// A member's state before `step`, unless the ensemble has moved on and erased it.
std::optional<Flood> load_state(const PatientStore& calls, int member, int step);

}  // namespace tidewater
