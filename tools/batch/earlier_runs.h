#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "tools/batch/stages.h"
#include "wire/batch_job.h"

namespace holdfast::tools {

// The runs of one stage of a batch script. A script may name new directories in each run, so its
// stages are listed in a folder that stays. A failure to write there is ignored.
class EarlierRuns {
 public:
  // Adds this run, whose stores are to leave their notes in `notes_folder`.
  EarlierRuns(const std::filesystem::path& folder, core::BatchJob job, const Invocation& invocation,
              const std::filesystem::path& notes_folder);

  [[nodiscard]] const std::string& notes() const { return own().runs.front().notes; }
  void note_success();

  // The newest snapshot that an earlier run has saved. That of another stage counts only if the
  // stages are `chained`. It claims each series that it looks in, and adds to `news` what it passes
  // over. The last release recorded no origins, and noted in `old_mark` which snapshot was there
  // before the job.
  std::optional<std::filesystem::path> newest_snapshot(bool chained,
                                                       const std::filesystem::path& old_mark,
                                                       std::vector<std::string>& news) const;

 private:
  [[nodiscard]] const Stage& own() const { return stages_[index_]; }
  void store(const Stage& stage) const;

  std::filesystem::path folder_;
  core::BatchJob job_;
  std::vector<Stage> stages_;
  size_t index_ = 0;
};

}  // namespace holdfast::tools
