#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "wire/batch_job.h"
#include "wire/memory_limits.h"
#include "wire/numbering.h"

// What a job's view says about its snapshots.
namespace holdfast::core {

// A directory of one job's snapshots, named snapshot-NUMBER, of which the newest few are kept.
struct SeriesOptions {
  std::string directory;  // Absolute. Empty if the job has none.
  Duration every{};       // Zero: no periodic saves.
  uint32_t keep = 2;
  bool at_close = true;  // Otherwise only `holdfast launch` and `holdfast snapshot` save there.

  [[nodiscard]] bool saves_itself() const { return at_close && !directory.empty(); }
  HOLDFAST_FIELDS(directory, every, keep, at_close)
};

// The snapshots of one launch, up to a number. Launch 0 stands for those that have no origin file.
struct Ancestor {
  uint64_t launch = 0;
  uint64_t last = 0;
  HOLDFAST_FIELDS(launch, last)
};

// Which store this is, and what it descends from. It is stored: see docs/snapshot-format.md.
struct Lineage {
  uint64_t launch = 0;  // Its LaunchId.
  BatchJob batch_job;
  uint64_t newest_at_launch = 0;  // The highest number in its series.
  std::vector<Ancestor> ancestors;
  HOLDFAST_FIELDS(launch, batch_job, newest_at_launch, ancestors)
};

// The ranges that jobs of one size have reset. The size says which keys those are. It is stored.
struct ResetRanges {
  uint32_t job_size = 0;
  std::vector<RangeId> ranges;  // Sorted.
  bool operator==(const ResetRanges&) const = default;
  HOLDFAST_FIELDS(job_size, ranges)
};

// The snapshot that a job was launched from.
struct RestoreSource {
  // For any but the first, it takes the place of the one that the ranks name.
  enum class Reason : uint8_t { kNamed, kRequeued, kStoreDied, kLast = kStoreDied };
  uint64_t id = 0;   // 0 for none.
  std::string path;  // As rank 0 sees it.
  Reason reason = Reason::kNamed;
  uint64_t last_reset = 0;                // Resets::last of the job that saved it.
  Generation first_generation{1};         // Of this job. View::launch sets it.
  std::vector<ResetRanges> reset_ranges;  // By the job that saved it, and by those before.
  HOLDFAST_FIELDS(id, path, reason, last_reset, first_generation, reset_ranges)
};

// The store that saves itself in a series, and where to ask whether it still runs. It is stored.
struct Tenant {
  std::string claim;      // The name of the folder in the series by which it first said so.
  std::string directory;  // Absolute. If the store has no HOLDFAST_DIR, that folder stands in.
  BatchJob batch_job;
  bool operator==(const Tenant&) const = default;
  HOLDFAST_FIELDS(claim, directory, batch_job)
};

// The `holdfast launch` or `holdfast run` that started a store. It is stored.
struct StoreOwner {
  std::string stage;         // The same in each run of the batch job. Empty for `run`.
  std::string turn;          // Different each time that either command is run.
  bool is_main = false;      // The store is in the job's own HOLDFAST_DIR.
  bool is_presumed = false;  // This may be wrong if that launch was killed.
  HOLDFAST_FIELDS(stage, turn, is_main, is_presumed)
};

// Rank 0 decides this at the launch, for all ranks and for their restarts.
struct SavePlan {
  SeriesOptions series;
  Lineage lineage;
  RestoreSource source;
  std::optional<Tenant> tenant;  // If it saves itself.
  std::optional<StoreOwner> owner;
  // By rank, or one for all. Rank 0 chooses these at the launch too, and restarts need them.
  std::vector<MemoryShare> memory_shares;
  uint64_t replaces = 0;  // The launch whose ranks had all died, if their restarts began this one.
  Numbering numbering;
  uint64_t limits = 0;  // A hash of HOLDFAST_LIMITS.

  [[nodiscard]] bool is_of_turn(const std::string& turn) const {
    return owner && owner->turn == turn;
  }
  HOLDFAST_FIELDS(series, lineage, source, tenant, owner, memory_shares, replaces, numbering,
                  limits)
};

// How far a job that saves itself has come with its last snapshot.
struct LastSave {
  enum class Stage : uint8_t {
    kOwed,     // The job takes writes.
    kSealed,   // It takes none, as all ranks have finished or are about to be killed.
    kSettled,  // The snapshot is whole, or has failed. The job may close.
    kLast = kSettled
  };
  Stage stage = Stage::kOwed;
  Epoch sealed_in;
  std::string failure;
  bool operator==(const LastSave&) const = default;
  HOLDFAST_FIELDS(stage, sealed_in, failure)
};

// How far a job had come with its last snapshot, in one view.
struct SaveState {
  std::string series;  // Empty if the job does not save itself.
  uint64_t launch = 0;
  Epoch epoch;
  LastSave last;
  bool is_restoring = false;
  bool operator==(const SaveState&) const = default;
  HOLDFAST_FIELDS(series, launch, epoch, last, is_restoring)
};

// A rank has saved the job as it was sealed in that view, or says why it cannot.
struct SaveReport {
  Epoch sealed_in;
  std::string failure;
  bool operator==(const SaveReport&) const = default;
  HOLDFAST_FIELDS(sealed_in, failure)
};

}  // namespace holdfast::core
