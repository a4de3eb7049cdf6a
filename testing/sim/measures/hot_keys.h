#pragma once

#include "testing/sim/load/clients.h"
#include "testing/sim/measures/scale.h"

namespace holdfast::sim {

// All ranks at once: wait for one key and then race one put_if; add to one counter; fetch one 8 MB
// block. Reports the slowest answer, the errors and the busiest rank of each.
Report measure_hot_keys(Cluster& cluster, Clients& clients);

}  // namespace holdfast::sim
