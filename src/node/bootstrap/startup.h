#pragma once

#include "node/bootstrap/rank_config.h"
#include "node/runtime/networking.h"
#include "protocol/membership/view/view.h"

namespace holdfast::core {

// Finds the job, new or running, and returns this rank's first view. `net` then listens, and
// knows the job's secret and the member that it is. Throws StartError.
ViewPtr start_up(const RankConfig& config, Networking& net);

}  // namespace holdfast::core
