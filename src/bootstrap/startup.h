#pragma once

#include "bootstrap/rank_config.h"
#include "membership/view/view.h"
#include "runtime/station.h"

namespace holdfast::core {

// Finds the job, new or running, and returns this rank's first view. The station then listens, and
// knows the job's secret and the member that it is. Throws StartError.
ViewPtr start_up(const RankConfig& config, Station& station);

}  // namespace holdfast::core
