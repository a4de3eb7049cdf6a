#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "wire/saving.h"

namespace holdfast::tools {

// What a launch leaves beside the list of stages, so that the script's later stores are not taken
// for its own.
struct LaunchExit {
  bool have_ranks_ended = false;  // They may yet save if Slurm is ending the job.
  uint64_t newest_after = 0;      // If they have ended, the number of the series' newest snapshot.
  std::vector<core::Tenant> tenants;  // Those of the series that came while the launch ran.
  HOLDFAST_FIELDS(have_ranks_ended, newest_after, tenants)
};

// What is needed to record a launch's exit. Its tasks have it too: when Slurm ends a job, the
// script's shell dies at once, and the launch is killed with it.
struct ExitPlan {
  std::string directory;  // The launch's HOLDFAST_DIR.
  std::string file;       // For its LaunchExit.
  std::string series;
  std::string notes;                          // As in RunPlaces.
  std::vector<core::Tenant> earlier_tenants;  // Those of the series when the launch began.
  HOLDFAST_FIELDS(directory, file, series, notes, earlier_tenants)
};

// Removes the launch's mark, and writes its LaunchExit. A failure to write is ignored.
void record_exit(const ExitPlan& plan, bool have_ranks_ended);
std::optional<LaunchExit> read_exit(const std::filesystem::path& file);

uint64_t newest_whole_number(const std::filesystem::path& series);  // 0 if it has no snapshot.

}  // namespace holdfast::tools
