#pragma once

#include <map>
#include <optional>
#include <set>

#include "snapshot/cut.h"
#include "snapshot/retrier.h"
#include "snapshot/save.h"
#include "snapshot/writer.h"

namespace holdfast::core {

// Takes a cut, and polls each range's writer until it has written its part of it.
//
// A range's writer is its primary. If a few of those stall while all others have finished, their
// nodes' disks are the likely cause. They are added to `stalled`, and at the next cut the asker
// writes those ranges itself.
class PartCollector {
 public:
  PartCollector(Endpoint& endpoint, const std::string& staging, const ViewImage& view,
                Duration patience, const SaveHooks& hooks, std::set<RangeId>& stalled);

  // Returns nothing if another cut is needed, as when a range lost this one with its primary.
  std::optional<SnapshotManifest> collect();

 private:
  struct Pending {
    RangeId range;
    Retrier silence;
    uint64_t progress = 0;
    bool written = false;
  };

  void poll(std::span<Pending> window);
  void record(Pending& pending, const Outcome& outcome);
  void review_stall();

  Endpoint& endpoint_;
  std::string staging_;
  const ViewImage& view_;
  Duration patience_;
  const SaveHooks& hooks_;
  std::set<RangeId>& stalled_;
  StoreCut cut_;
  bool needs_new_cut_ = false;
  Retrier stall_;  // Renewed whenever any writer advances.
  int stalls_ = 0;
  std::vector<Pending> pending_;
  SnapshotManifest manifest_;
  std::map<RangeId, SnapshotWriter> stand_ins_;
};

}  // namespace holdfast::core
