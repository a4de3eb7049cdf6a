#pragma once

#include "testing/harness/bench/plan.h"

namespace holdfast::bench {

// Opens the store, does this rank's part in the run, and closes it. Returns the exit code.
int run_rank(const Plan& plan);

}  // namespace holdfast::bench
