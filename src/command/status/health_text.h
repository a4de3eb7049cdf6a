#pragma once

#include <string>

#include "client/policy/health.h"

namespace holdfast::tools {

using core::HealthReport;

std::string health_text(const HealthReport& health);
// The verdict, what is wrong, and the load: the head of `top`'s screen.
std::string health_summary(const HealthReport& health);
std::string node_table(const HealthReport& nodes, size_t most);
std::string key_table(const HealthReport& keys);

}  // namespace holdfast::tools
