#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "client/config/options.h"
#include "node/rank/rank.h"

namespace holdfast::core {

struct ThinRank {
  std::unique_ptr<Endpoint> endpoint;
  Member self;
};

// Waits for the storers to start the job, and then for one to admit this rank. Throws StartError.
ThinRank join_as_thin_rank(const RankOptions& options);

// Runs a storer's `start`, and lets the job's thin ranks know how it went, if it has any.
std::unique_ptr<LocalRank> start_beside_thin_ranks(
    const RankConfig& config,
    absl::FunctionRef<std::unique_ptr<LocalRank>(const RankConfig&)> start);

}  // namespace holdfast::core
