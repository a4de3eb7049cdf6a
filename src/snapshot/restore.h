#pragma once

#include <functional>
#include <string>

#include "node/runtime/endpoint.h"
#include "protocol/kademlia/layout.h"
#include "snapshot/format.h"

namespace holdfast::core {

// This rank stops for a reason that is not the snapshot's, so another may load its share.
class RestoreAbandoned : public SnapshotError {
 public:
  using SnapshotError::SnapshotError;
};

struct RestoreRole {
  uint32_t rank = 0;
  Duration timeout = std::chrono::seconds(300);  // For any wait in which nothing advances.
  std::function<bool()> interrupted;             // Optional; polled on the calling thread.
  std::function<void(std::string_view)> log;     // Optional.
};

// Loads a snapshot into a job of any size, as it opens. Its files are dealt into one share for each
// rank, and the view says which shares are left and who should load them
// (membership/view/restoring.h).
class Restore {
 public:
  // Reads the manifest. A failure is kept for run(), which tells all ranks of it if this one has a
  // share to load.
  explicit Restore(std::string path);

  // For RankConfig: new versions are above all that the saved job had given out.
  [[nodiscard]] Generation first_generation() const { return manifest_.generation.next(); }
  [[nodiscard]] uint64_t last_reset() const { return last_reset_; }
  [[nodiscard]] const std::vector<ResetRanges>& reset_ranges() const { return reset_ranges_; }
  // For RankConfig: the same for every copy of one snapshot, and for no other. Never 0.
  [[nodiscard]] uint64_t snapshot_id() const;
  void expect(uint64_t id);  // Makes it a problem if this is another snapshot.
  // Why the manifest could not be read; empty if it could.
  [[nodiscard]] const std::string& problem() const { return problem_; }
  // The problem may be this node's alone, so other ranks are asked to load its share.
  [[nodiscard]] bool is_unreadable() const { return is_unreadable_; }

  // Every rank calls this before its first other call. It returns when all keys are in the store,
  // or this rank has been drained. If a share cannot be loaded, all ranks close the job and throw
  // SnapshotError with the reason.
  void run(Endpoint& endpoint, const Layout& layout, const RestoreRole& role) const;

 private:
  std::string path_;
  SnapshotManifest manifest_;
  uint64_t last_reset_ = 0;
  std::vector<ResetRanges> reset_ranges_;
  std::string problem_;
  bool is_unreadable_ = false;
};

}  // namespace holdfast::core
