#pragma once

#include "testing/harness/chaos/report/time_spent.h"

// The worst moments of a run, each beside what its machines had of their processors. They explain
// the verdict, and have no part in it.
namespace holdfast::harness {

struct CallOnMachines {
  LongCall call;
  Duration begin{};    // From the start of the load.
  core::Rank primary;  // Of its key, at launch.
  MachineHealth of_caller;
  MachineHealth of_primary;
};

// The ranks of one machine that one view suspended.
struct SuspensionOnMachine {
  Duration at{};
  uint32_t ranks = 0;
  MachineHealth health;  // In the seconds before.
};

struct WeakSpots {
  std::vector<CallOnMachines> late_calls;
  std::vector<CallOnMachines> long_puts;
  std::vector<SuspensionOnMachine> suspensions;  // By a fault of the script, too.
};

WeakSpots find_weak_spots(const Timeline& timeline, const Plan& plan, const Script& script);

std::string to_text(const WeakSpots& spots);  // Only the worst few of each kind.
void to_json(nlohmann::ordered_json& json, const WeakSpots& spots);

}  // namespace holdfast::harness
