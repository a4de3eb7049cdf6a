#pragma once

#include <absl/functional/function_ref.h>

#include "node/bootstrap/rank_config.h"
#include "node/directory/directory.h"

namespace holdfast::core {

// Runs `prepare` on every rank, and gives them all the meeting that it returns on rank 0. The
// program's all-gather stands in for the meeting file. If `prepare` throws StartError on one rank,
// all throw it, instead of waiting for that rank for ever.
Meeting share_meeting(const RankConfig& config, absl::FunctionRef<Meeting()> prepare);

// Runs `step` on every rank. If it throws StartError on one, all throw that.
void share_failure(const RankConfig& config, absl::FunctionRef<void()> step);

}  // namespace holdfast::core
