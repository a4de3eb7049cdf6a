#pragma once

#include <filesystem>

#include "wire/batch_job.h"

namespace holdfast::tools {

// IDs recur, and a requeue renews all of a job's times. So `launch` puts a random token in the
// job's comment and in its `folder`. This throws if a requeued job finds the folder of another.
// `name` is the job's for Slurm's commands.
void refuse_anothers_folder(const std::filesystem::path& folder, const core::BatchJob& job,
                            const std::string& name);

}  // namespace holdfast::tools
