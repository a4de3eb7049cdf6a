#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "directory/launcher_marks.h"
#include "snapshot/series_entries.h"
#include "tools/batch/roster.h"
#include "tools/batch/stages.h"
#include "wire/batch_job.h"

namespace holdfast::tools {

// The runs of one stage of a batch script. A script may name new directories in each run, so its
// stages are listed in a folder that stays. A failure to write there is ignored.
class EarlierRuns {
 public:
  struct Places {
    std::filesystem::path series;
    std::filesystem::path restore;  // The script's HOLDFAST_RESTORE.
    std::filesystem::path notes;    // The folder in which its stores are to leave theirs.
    // e3f1ec6 recorded no origins, and noted here which snapshot was there before the job.
    std::filesystem::path old_mark;
  };

  // Adds this run. Throws instead if it cannot tell whether the launch is to carry on a stage that
  // has a snapshot.
  EarlierRuns(const std::filesystem::path& folder, core::BatchJob job, const std::string& submitted,
              const Invocation& invocation, const Orders& orders, const Places& places);

  [[nodiscard]] const std::string& notes() const { return own().runs.front().notes; }
  [[nodiscard]] core::RunningLaunch launch() const;
  [[nodiscard]] std::filesystem::path stage_file() const { return file_of(own()); }

  // The newest snapshot that an earlier run has saved. That of another stage counts only if the
  // stages are `chained`, and if it has this stage's interrupted work. It throws if any of that is
  // in doubt. It claims each series of the stage, and adds to `news` what it passes over.
  std::optional<std::filesystem::path> newest_snapshot(bool chained,
                                                       std::vector<std::string>& news) const;

  [[nodiscard]] ExitPlan plan_exit() const;  // Call it before the ranks start.
  // The directory of this stage's launch in which the snapshot's store met. Empty if it met
  // elsewhere.
  [[nodiscard]] std::filesystem::path launch_directory_of(
      const std::filesystem::path& snapshot) const;

 private:
  [[nodiscard]] const Stage& own() const { return stages_[index_]; }
  void rule_out_doubt(const Invocation& invocation, const std::filesystem::path& restore);
  [[nodiscard]] std::filesystem::path file_of(const Stage& stage) const;
  void store(const Stage& stage) const;

  std::filesystem::path folder_;
  core::BatchJob job_;
  std::optional<uint64_t> old_mark_;  // That snapshot's number.
  std::vector<Stage> stages_;
  size_t index_ = 0;
};

// For whichever node sees the stage's ranks succeed. A failure to write is ignored.
void note_success(const std::filesystem::path& stage_file);

}  // namespace holdfast::tools
