#pragma once

#include <filesystem>
#include <vector>

#include "command/batch/job_token.h"
#include "command/batch/stages.h"

// The files in a job's lasting folder that list its stages. A failure to write one is ignored.
namespace holdfast::tools {

struct StageList {
  std::vector<Stage> stages;  // In the order in which they first ran.
  // The run in which the job's present work began. It is above 1 only for a cron job.
  uint32_t first_run = 1;
};

// A run that begins new work removes the stages of earlier jobs and of finished runs. Any other
// throws unless the folder bears its token. `submitted` is when Slurm queued this run, if known.
StageList take_stage_list(const std::filesystem::path& folder, const core::BatchJob& job,
                          const JobToken& token, const std::string& submitted);

std::filesystem::path stage_file(const std::filesystem::path& folder, const Stage& stage);
void store_stage(const std::filesystem::path& file, const Stage& stage);

// For whichever node sees the stage's ranks succeed.
void note_success(const std::filesystem::path& stage_file);

// Where that launch records its LaunchExit.
std::filesystem::path exit_file(const std::filesystem::path& folder, const RunPlaces& run);

}  // namespace holdfast::tools
