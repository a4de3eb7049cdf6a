#pragma once

#include <chrono>
#include <functional>
#include <string>

#include "node/runtime/endpoint.h"
#include "snapshot/earlier_parts.h"
#include "snapshot/format.h"
#include "wire/view_image.h"

namespace holdfast::core {

inline constexpr Duration kSavePatience = std::chrono::seconds(60);
// A save fails once nothing has been written for so many times its patience.
inline constexpr int kMostStalls = 10;

struct SnapshotSummary {
  std::string path;  // Absolute.
  uint64_t keys = 0;
  uint64_t bytes = 0;  // Of the files.
};

SnapshotSummary summary_of(const std::filesystem::path& target, const SnapshotManifest& manifest);

// Thrown by SaveHooks::on_step to end a save that is no longer wanted, which is no failure.
class SaveCalledOff : public std::exception {};

// A hasty save has been published, but the blocks that it shares cannot all be read.
class SpoiledShare : public SnapshotError {
 public:
  using SnapshotError::SnapshotError;
};

// For a caller that follows a save. The functions are optional.
struct SaveHooks {
  std::function<void()> on_step;  // Runs at least every few seconds. Throwing ends the save.
  std::function<void(std::string_view)> log;
  bool is_jobs_saver = false;  // The caller is the rank by which the job saves itself.
  // The job is about to be killed; see kHastyMark. The save first seals the store for good. It
  // removes no older snapshot until it is synced, as it may not last.
  bool is_hasty = false;
  SharingBase base = SharingBase::kNewest;
};

// Saves one instant of the store in the new directory `path`, which appears whole or not at all.
// Works for a rank or a guest, and blocks until the directory is synced. It gives up on a range
// that has been unavailable for `patience`. A snapshot of a series, whose `number` is above 0, gets
// an origin file. Throws std::invalid_argument for an unusable path, else SnapshotError.
SnapshotSummary take_snapshot(Endpoint& endpoint, const std::string& path,
                              Duration patience = kSavePatience, const SaveHooks& hooks = {},
                              uint64_t number = 0);

// The same for the keys that start with `prefix`. It joins no series and shares no file.
SnapshotSummary take_snapshot_of_prefix(Endpoint& endpoint, const std::string& path,
                                        const std::string& prefix);

// Throws SnapshotError if the job gives no view for `patience`.
ViewImage view_to_save(Endpoint& endpoint, Duration patience = kSavePatience);
// The same, once the store is sealed for good. It never takes another write.
ViewImage seal_for_good(Endpoint& endpoint, Duration patience = kSavePatience);

// Removes a snapshot or a partial one, and never what a link points to. It reports no failure.
void discard_snapshot(const std::filesystem::path& path);

}  // namespace holdfast::core
