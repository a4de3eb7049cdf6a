#pragma once

#include <string>

#include "client/policy/health.h"

// A job's health in Prometheus's text format.
namespace holdfast::tools {

std::string health_metrics(const core::HealthReport& health);  // Gauges for the whole job.
// Gauges, counters and a histogram for each node. `nodes` is from assess_nodes.
std::string node_metrics(const core::HealthReport& nodes, const core::Reading& now);

}  // namespace holdfast::tools
