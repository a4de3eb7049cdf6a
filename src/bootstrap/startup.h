#pragma once

#include "bootstrap/rank_config.h"
#include "membership/view/view.h"
#include "runtime/networking.h"

namespace holdfast::core {

// Finds the job, new or running, and returns this rank's first view. `net` then listens, and
// knows the job's secret and the member that it is. Throws StartError.
ViewPtr start_up(const RankConfig& config, Networking& net);

}  // namespace holdfast::core
