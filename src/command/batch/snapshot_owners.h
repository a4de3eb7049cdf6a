#pragma once

#include <map>
#include <set>
#include <span>
#include <string>

#include "command/batch/launch_exit.h"
#include "command/batch/stage_list.h"
#include "snapshot/series_entries.h"

namespace holdfast::tools {

// Whether the snapshot was in that run's series when the run began.
bool precedes(const core::SeriesEntry& snapshot, const RunPlaces& run);

// Says which stage of a batch job a snapshot belongs to. Most snapshots record that. Those of other
// steps do not, nor do those of earlier releases, or of programs that cannot see HOLDFAST_DIR.
class SnapshotOwners {
 public:
  enum class Answer : uint8_t { kNo, kYes, kInDoubt };

  // One `launch` on the list.
  struct Turn {
    const Stage* stage = nullptr;
    const RunPlaces* run = nullptr;
  };

  // `list` must outlast this.
  SnapshotOwners(const std::filesystem::path& folder, const StageList& list, std::string job,
                 JobToken token);

  // The launch that saved it, or else the last that had begun by then. Empty if that is not on the
  // list, or has noted other stores and not this one.
  [[nodiscard]] Turn turn_of(const core::SeriesEntry& entry) const;
  // These two also count snapshots whose launch is missing from the list, which may have found no
  // room or been removed.
  [[nodiscard]] bool is_of_job(const core::SeriesEntry& entry) const;
  [[nodiscard]] Answer is_of(const Stage& stage, const core::SeriesEntry& entry) const;

 private:
  void read_owners_in(const std::string& series);
  [[nodiscard]] bool has_rival(const Turn& turn, const core::SeriesEntry& entry) const;
  [[nodiscard]] Answer was_saved_in(const Turn& turn, const core::SeriesEntry& entry) const;
  [[nodiscard]] Answer is_unlisted_of(const Stage& stage, const core::SeriesEntry& entry) const;
  [[nodiscard]] Answer is_same_stage(const Stage& stage, const std::string& key) const;
  [[nodiscard]] bool has_jobs_id(const core::SeriesEntry& entry) const;
  [[nodiscard]] Turn last_begun_before(const core::SeriesEntry& entry) const;

  std::span<const Stage> stages_;
  uint32_t first_run_;
  std::string job_;
  JobToken token_;
  std::map<std::string, Turn> turns_;             // By name.
  std::map<uint64_t, std::string> noted_stores_;  // The turn of each, by its launch ID.
  std::map<std::string, bool> saved_turns_;       // For each, whether its main store has saved.
  std::map<std::string, LaunchExit> exits_;       // By turn.
  // The turns that have saved, by their stage's key and the job's run.
  std::map<std::string, std::map<uint32_t, std::set<std::string>>> saved_stages_;
};

}  // namespace holdfast::tools
