#pragma once

#include <span>
#include <string>

#include "client/config/launcher.h"
#include "holdfast/holdfast.h"
#include "node/bootstrap/rank_config.h"
#include "node/guest/attach.h"

// From the user's options and environment to a rank's configuration. Errors are
// std::invalid_argument, and name the setting, its limit and what to do.
namespace holdfast::core {

// A store that the process has open.
struct OpenStore {
  std::string dir;
  std::string series;                           // Empty unless it saves itself.
  bool is_jobs = false;                         // It was opened in HOLDFAST_DIR.
  std::optional<std::string> restore_variable;  // As it was then. A guest cannot tell.
};

struct RankOptions {
  RankConfig config;
  std::string restore;  // Empty if there is no snapshot to load.
  bool log = true;
  SeriesOptions series;
  BatchJob system_job;  // Whatever HOLDFAST_JOB says.
  std::optional<StoreOwner> owner;
  std::string launch_notes;
  std::string launch_resume;
  std::string notes_of_resume_passed_over;  // launch_notes, if its snapshot is for another store.
  std::string earlier_launch;
  OpenStore itself;
  uint32_t storers_to_place = 0;  // Of a node, if an all-gather is to show which ranks are thin.
  bool leaves_series_to_job = false;  // This store is a private one.
};

// Empty if the options have none.
AllGather all_gather_of(const holdfast_options& options);
RankOptions rank_options(const holdfast_options& options, const Environment& environment,
                         std::span<const OpenStore> others = {});
bool is_jobs_directory(const std::string& dir, const Environment& environment);
BatchJob batch_job_of(const Environment& environment);
BatchJob system_job_of(const Environment& environment);  // Whatever HOLDFAST_JOB says.
SeriesOptions series_options(const Environment& environment);
Duration retry_for_of(const holdfast_options& options, const Environment& environment);
GuestConfig guest_options(const holdfast_options& options, const Environment& environment);

}  // namespace holdfast::core
