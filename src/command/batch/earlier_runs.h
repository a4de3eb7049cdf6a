#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "command/batch/roster.h"
#include "command/batch/snapshot_owners.h"
#include "command/batch/stage_list.h"
#include "node/directory/launcher_marks.h"
#include "snapshot/series_entries.h"
#include "wire/batch_job.h"

namespace holdfast::tools {

// The runs of one stage of a batch script. A script may name new directories in each run, so its
// stages are listed in a folder that stays.
class EarlierRuns {
 public:
  struct Places {
    std::filesystem::path series;
    std::filesystem::path restore;  // The script's HOLDFAST_RESTORE.
    std::filesystem::path notes;    // The folder in which its stores are to leave theirs.
  };

  // Adds this run. Throws instead if it cannot tell whether the launch is to carry on a stage that
  // has a snapshot.
  EarlierRuns(const std::filesystem::path& folder, core::BatchJob job, JobToken token,
              const Invocation& invocation, const Orders& orders, const Places& places);

  [[nodiscard]] const std::string& notes() const { return own().runs.front().notes; }
  [[nodiscard]] core::RunningLaunch launch() const;
  [[nodiscard]] std::filesystem::path stage_file() const {
    return tools::stage_file(folder_, own());
  }
  [[nodiscard]] uint32_t first_run() const { return list_.first_run; }

  // The newest snapshot that an earlier run has saved. That of another stage counts only if the
  // stages are `chained`, and if it has this stage's interrupted work. It throws if any of that is
  // in doubt. It claims each series of the stage, and adds to `news` what it passes over.
  std::optional<core::SeriesEntry> newest_snapshot(bool chained,
                                                   std::vector<std::string>& news) const;
  // Whether the evidence shows that this stage loses no acknowledged write by starting from that.
  [[nodiscard]] bool has_every_write(const std::optional<core::SeriesEntry>& newest,
                                     bool chained) const;
  // Whether its program had HOLDFAST_SNAPSHOT_EVERY, which the script need not have set.
  [[nodiscard]] bool saved_periodically(const std::optional<core::SeriesEntry>& newest) const;
  // Takes this run off the list, or a script that tries again would seem to begin new work.
  void withdraw() const;

  [[nodiscard]] ExitPlan plan_exit() const;  // Call it before the ranks start.
  // The directory of this stage's launch in which the snapshot's store met. Empty if it met
  // elsewhere.
  [[nodiscard]] std::filesystem::path launch_directory_of(
      const std::filesystem::path& snapshot) const;

 private:
  [[nodiscard]] const Stage& own() const { return list_.stages[index_]; }
  void rule_out_doubt(const Invocation& invocation, const std::filesystem::path& restore);
  [[nodiscard]] bool had_no_store() const;
  [[nodiscard]] SnapshotOwners owners() const;
  void store(const Stage& stage) const;

  std::filesystem::path folder_;
  core::BatchJob job_;
  JobToken token_;
  StageList list_;
  size_t index_ = 0;
  Stage before_;  // This stage, without this run.
  // A stage that this one may be meant to carry on has had a store, and has no snapshot.
  bool may_follow_unsaved_stage_ = false;
};

}  // namespace holdfast::tools
