#pragma once

#include "testing/sim/trial.h"

namespace holdfast::sim {

// A run in which copies are scarce. The job saves itself, may lack memory or a second domain, and
// has its faults aimed at the members of one range, also during a reset and its last snapshot.
// Whatever its running members have between them must be read and saved within 30 s.
TrialResult run_scarce_trial(uint64_t seed, std::ostream* trace, const TraceFilter& filter);

}  // namespace holdfast::sim
