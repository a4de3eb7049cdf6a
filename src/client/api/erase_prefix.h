#pragma once

#include <string>

#include "client/api/session.h"
#include "client/recipes/upload_sweep.h"

namespace holdfast::core {

// Erases the keys with a prefix, waiting out failovers, and returns how many, without the chunks of
// arrays. Throws Failure or CallFailed.
int64_t erase_prefix(Session& session, const std::string& prefix, Duration retry_for);

// The same, but it leaves the chunks in `remains`.
int64_t erase_prefix(Endpoint& endpoint, uint32_t ranges, const std::string& prefix,
                     const CallOptions& options, Duration patience, ArrayRemains& remains);

}  // namespace holdfast::core
