#pragma once

#include <nlohmann/json.hpp>

#include "client/policy/reading.h"

// The answer to "is my data safe now?". docs/command.md describes its fields.
namespace holdfast::core {

using HealthReport = nlohmann::ordered_json;

// Rates and latencies are those since `earlier`.
HealthReport assess(const Reading& earlier, const Reading& now);

// One row for each node, with those in trouble first.
HealthReport assess_nodes(const Reading& earlier, const Reading& now);
// The `most` keys that have the most calls.
HealthReport assess_keys(const Reading& now, size_t most);
// The part of `assess` that comes from the ranks' figures and not from the view.
void assess_figures(const Reading& earlier, const Reading& now, HealthReport& health);
// Adds the coded blocks, and lowers what the job survives to theirs.
void assess_blocks(const Reading& now, const Safety& safety, HealthReport& health);

// Sets `name` if `bytes` are UTF-8, else `name`_base64.
void set_bytes(HealthReport& object, const std::string& name, std::string_view bytes);

}  // namespace holdfast::core
