#pragma once

#include "testing/harness/chaos/run.h"
#include "testing/harness/chaos/worker/worker.h"

namespace holdfast::harness {

// Adds what the workers of one machine wrote. `evidence` already has the plan and the start.
void gather(const RunFiles& files, const Script& script, std::span<const core::Rank> ranks,
            Evidence& evidence);

// Makes the directory, and refuses it if save() would overwrite an earlier run.
void prepare_to_save(const std::filesystem::path& directory, uint32_t first_node);
// Keeps one machine's evidence as files in `directory`.
void save(const Evidence& evidence, const std::filesystem::path& directory);
// Merges the timelines below these directories, if there are any.
std::optional<Timeline> load_timeline(std::span<const std::filesystem::path> paths);

}  // namespace holdfast::harness
