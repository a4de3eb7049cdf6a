#pragma once

#include <string>

#include "client/policy/health.h"

// The forms of a report on an ensemble; see policy/ensemble_report.h.
namespace holdfast::tools {

// How many members are in each state, and the keys longest awaited.
std::string ensemble_summary(const core::HealthReport& ensemble);
// Those in trouble first, then those that have failed most, and gone longest without progress.
std::string member_table(const core::HealthReport& ensemble, size_t most);
std::string ensemble_metrics(const core::HealthReport& ensemble);

bool has_given_member_up(const core::HealthReport& ensemble);

}  // namespace holdfast::tools
