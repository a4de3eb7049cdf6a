#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>
#include <vector>

#include "membership/view/view.h"
#include "runtime/endpoint.h"
#include "wire/stats.h"

// The answer to "is my data safe now?". docs/command.md describes its fields.
namespace holdfast::core {

using HealthReport = nlohmann::ordered_json;

// A job at one moment.
struct Reading {
  ViewPtr view;
  std::vector<std::optional<Stats>> ranks;  // Empty for those that are down or did not answer.
  std::chrono::steady_clock::time_point time;
};

// Asks every rank that is up in `view`.
Reading read_job(Endpoint& job, ViewPtr view);

// Rates and latencies are those since `earlier`.
HealthReport assess(const Reading& earlier, const Reading& now);

}  // namespace holdfast::core
