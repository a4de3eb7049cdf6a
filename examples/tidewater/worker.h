#pragma once

#include <holdfast/store.h>

#include <functional>
#include <optional>

#include "ensemble.h"

namespace tidewater {

// Taking one ensemble member through one step.
struct Task {
  int step = 0;
  int member = 0;
  auto operator<=>(const Task&) const = default;
};

struct Event {
  enum class Kind {
    kClaimed,
    kFinished,
    kFenced,  // Another rank took the task over, and finished it first.
  };
  Kind kind;
  Task task;
  int rank;
};

struct Settings {
  Ensemble ensemble;
  // Stands in for a larger model: a rank's first task of a step takes at least this long.
  holdfast::Seconds step_time{};
  std::function<void(const Event&)> report;
};

// With this, calls wait out a failure by themselves.
inline constexpr holdfast::Seconds kRetryFor{120};

// One rank's part in running an ensemble. Returns when every member has been through every step.
void work(holdfast::Store& store, const Settings& settings);

// A step's tasks, one for each member. A task's result is the rank that finished it.
holdfast::Ledger ledger_of(holdfast::Store& store, const Settings& settings, int step);
// A member's state before `step`, unless the ensemble has moved on and erased it.
std::optional<Flood> load_state(holdfast::Store& store, int member, int step);

}  // namespace tidewater
