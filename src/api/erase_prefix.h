#pragma once

#include <string>

#include "api/session.h"

namespace holdfast::core {

// Erases the keys with a prefix, waiting out failovers, and returns how many. Throws Failure.
// Every key is promised to be usable again within the default `patience` of a failure.
int64_t erase_prefix(Endpoint& endpoint, uint32_t ranges, const std::string& prefix,
                     const CallOptions& options, Duration patience = std::chrono::seconds(30));

}  // namespace holdfast::core
