#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "wire/batch_job.h"

namespace holdfast::tools {

// Where one run of a stage has saved. A stage is one `holdfast launch` of a batch script.
struct RunPlaces {
  std::string series;  // That the script named, or the default.
  std::string notes;   // The file in which its stores noted their own; see core::note_series.
  HOLDFAST_FIELDS(series, notes)
};

// The runs of one stage. A script may name new directories in each run, so they are listed in a
// folder that stays. Stages are told apart by their commands, and equal ones by their order.
class EarlierRuns {
 public:
  EarlierRuns(const std::filesystem::path& folder, core::BatchJob job,
              const std::vector<std::string>& command);

  [[nodiscard]] const std::string& stage() const { return stage_; }
  void add(RunPlaces places);  // This run's.

  // The newest snapshot that an earlier run has saved. It claims each series that it looks in, and
  // adds to `news` what it passes over. The last release recorded no origins, and noted in
  // `old_mark` which snapshot was there before the job.
  std::optional<std::filesystem::path> newest_snapshot(const std::filesystem::path& old_mark,
                                                       std::vector<std::string>& news) const;

 private:
  core::BatchJob job_;
  std::string stage_;
  std::filesystem::path list_;
  std::vector<RunPlaces> runs_;  // Latest first.
};

}  // namespace holdfast::tools
