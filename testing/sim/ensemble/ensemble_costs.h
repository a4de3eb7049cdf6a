#pragma once

#include <cstdint>
#include <string>

#include "base/types.h"
#include "testing/sim/dice.h"

namespace holdfast::sim {

struct EnsembleCosts {
  Span barrier{};  // From all ranks' arrival, at one instant, until the last has its list.
  uint64_t finished = 0;
  Span ledger{};
  uint64_t calls = 0;              // That the ledger made,
  uint64_t busiest_key_calls = 0;  // and the most that reached one key's primary, once it was open.
  std::string busiest_key;
  Span claim{};   // The mean of those that got a task,
  Span put_if{};  // and that of a plain call, with all ranks making them.
};

// A barrier, and then a ledger of which each rank finishes up to `tasks_per_rank`, in a calm job of
// 8 ranks a node on the scale runs' hardware. One task takes `slow_task`, and the others no time.
EnsembleCosts measure_ensemble(uint32_t nodes, int64_t tasks, uint64_t tasks_per_rank,
                               core::Duration slow_task = {});

struct TakeoverCosts {
  uint32_t victims = 0;
  Span delay{};  // By which the ledger ended later than if their tasks had begun again at once.
};

// In the same job, each rank has one task of `task_time`, and a domain fails halfway through.
TakeoverCosts measure_takeover(uint32_t nodes, core::Duration task_time, bool loses_power);

}  // namespace holdfast::sim
