#pragma once

#include <filesystem>
#include <optional>

#include "snapshot/save.h"

// A directory of one job's snapshots, named snapshot-NUMBER, of which the newest few are kept.
namespace holdfast::core {

struct SeriesOptions {
  std::string directory;  // Absolute. Empty if the job does not save itself.
  Duration every{};       // Zero: only at close.
  uint32_t keep = 2;
};

// Saves the next snapshot, and only then removes the oldest and what failed saves left behind.
SnapshotSummary extend_series(Endpoint& endpoint, const SeriesOptions& series);

// The newest snapshot there whose manifest is sound and whose files have their lengths. The lengths
// are left to the restore if there are more than `most_files`. Throws SnapshotError if the
// directory cannot be listed, or if it has snapshots and none is whole.
std::optional<std::filesystem::path> newest_in_series(const std::filesystem::path& directory,
                                                      size_t most_files = SIZE_MAX);

}  // namespace holdfast::core
