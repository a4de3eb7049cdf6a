#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "command/batch/job_token.h"
#include "command/batch/roster.h"
#include "node/runtime/presence.h"
#include "wire/batch_job.h"

namespace holdfast::tools {

// Where one run of a batch job meets, saves, and resumes from.
struct JobDirectory {
  std::filesystem::path path;
  std::filesystem::path lasting;                   // The same for each `launch` of the job.
  std::string run_name;                            // JOBID, or JOBID.N after N requeues.
  std::map<std::string, std::string> environment;  // For the ranks.
  std::string series;
  std::string store_job;  // These two are as in Orders.
  uint64_t earlier_launch = 0;
  std::vector<std::string> news;  // For the job's events.
  uint32_t first_run = 1;         // As in StageList.
  std::string stage_file;
  ExitPlan exit;
  std::optional<core::Presence> claim;  // Keeps other launches of the job from running.
};

// Makes the directory, from the batch script's variables. Throws, having changed nothing there, if
// it belongs to another user, or another launch or job's store runs in it. Throws too if the stage
// is in doubt, or would have to go back to an older state, and the user has not agreed to that.
JobDirectory prepare_job_directory(const core::BatchJob& job, const JobToken& token,
                                   const Orders& orders);

}  // namespace holdfast::tools
