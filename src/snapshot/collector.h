#pragma once

#include <memory>
#include <optional>
#include <set>

#include "snapshot/cut.h"
#include "snapshot/earlier_parts.h"
#include "snapshot/retrier.h"
#include "snapshot/save.h"
#include "snapshot/writer.h"

namespace holdfast::core {

// What one save carries from each of its cuts to the next.
struct SaveProgress {
  // The finished files, by range. One also serves a later cut at which its range is unchanged.
  std::vector<std::optional<PartReport>> written;
  EarlierParts earlier;            // For each range, the newest finished file that has blocks.
  std::set<RangeId> troubled;      // Ranges whose primary has stalled or failed to write.
  std::set<RangeId> written_here;  // Of those, the ones whose finished file is the asker's.
  uint32_t cuts = 0;
  std::string damaged;  // The earlier snapshot, if some of its blocks were found damaged.
  Retrier::Clock::time_point began = Retrier::Clock::now();
};

// Takes a cut, and polls each range's writer until it has written its part of it.
//
// A range's writer is its primary. If a few of those fail, or stall while all others have finished,
// their nodes are the likely cause. The asker then writes those ranges too, from the same cut, and
// the file that is finished first is used.
//
// After a failover the old primary goes on, and its successor passes the polls on. If it is
// suspended, it is awaited for as long as the save has taken so far, which a new cut would waste.
class PartCollector {
 public:
  PartCollector(Endpoint& endpoint, const std::string& staging, const ViewImage& view,
                Duration patience, const SaveHooks& hooks, SaveProgress& progress);

  // Returns false if another cut is needed, as when a range lost this one with its primary.
  bool collect();

 private:
  struct Pending {
    RangeId range;
    Retrier silence;
    std::unique_ptr<SnapshotWriter> stand_in;
    uint64_t progress = 0;           // Of both writers.
    bool has_lost_cut = false;       // One of the two has.
    bool is_over = false;            // For this cut.
    std::optional<Retrier> absence;  // Of the cut's owner.
  };

  [[nodiscard]] bool is_sealed() const { return view_.last_save.stage != LastSave::Stage::kOwed; }
  void poll(std::span<Pending> window);
  void record(Pending& pending, const Outcome& outcome);
  void keep(RangeId range, const PartReport& report);
  [[nodiscard]] bool awaits_owner(Pending& pending) const;
  void on_failure(Pending& pending, const std::string& error);
  [[nodiscard]] bool may_stand_in_for(size_t ranges) const;
  void start_stand_in(Pending& pending);
  void review_stall();

  Endpoint& endpoint_;
  std::string staging_;
  const ViewImage& view_;
  Duration patience_;
  const SaveHooks& hooks_;
  SaveProgress& progress_;
  StoreCut cut_;
  bool needs_new_cut_ = false;
  Retrier stall_;  // Renewed whenever any writer advances.
  int stalls_ = 0;
  std::vector<Pending> pending_;
};

}  // namespace holdfast::core
