#pragma once

#include <string>

#include "policy/health.h"

namespace holdfast::tools {

using core::HealthReport;

std::string health_text(const HealthReport& health);
// In Prometheus's text format.
std::string health_metrics(const HealthReport& health);

}  // namespace holdfast::tools
