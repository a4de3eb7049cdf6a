#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "membership/view/view.h"
#include "runtime/endpoint.h"
#include "wire/stats.h"

// The answer to "is my data safe now?". docs/command.md describes its fields.
namespace holdfast::tools {

using HealthReport = nlohmann::ordered_json;

// A job at one moment.
struct Reading {
  core::ViewPtr view;
  std::vector<std::optional<core::Stats>>
      ranks;  // Empty for those that are down or did not answer.
  std::chrono::steady_clock::time_point time;
};

// Asks every rank that is up in `view`.
Reading read_job(core::Endpoint& job, core::ViewPtr view);

// Rates and latencies are those since `earlier`.
HealthReport assess(const Reading& earlier, const Reading& now);

std::string health_text(const HealthReport& health);
// In Prometheus's text format.
std::string health_metrics(const HealthReport& health);

}  // namespace holdfast::tools
