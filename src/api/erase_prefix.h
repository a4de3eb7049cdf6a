#pragma once

#include <string>

#include "runtime/endpoint.h"

namespace holdfast::core {

// Erases the keys with a prefix, waiting out failovers, and returns how many. Throws Failure.
int64_t erase_prefix(Endpoint& endpoint, uint32_t ranges, const std::string& prefix);

}  // namespace holdfast::core
