#pragma once

#include "holdfast/store.h"
#include "testing/harness/bench/run.h"

namespace holdfast::bench {

// Times the calls that the load does not make, on a store that `run` has filled, and empties it.
void time_each_call(Store& store, const Plan& plan, Run& run);

}  // namespace holdfast::bench
