#pragma once

#include <chrono>
#include <string>

#include "runtime/endpoint.h"
#include "snapshot/format.h"

namespace holdfast::core {

struct SnapshotSummary {
  std::string path;  // Absolute.
  uint64_t keys = 0;
  uint64_t bytes = 0;  // Of the files.
};

// Saves one instant of the store in the new directory `path`, which appears whole or not at all.
// Works for a rank or a guest, and blocks until the directory is synced. It gives up on a range
// that has been unavailable for `patience`. Throws std::invalid_argument for an unusable path, else
// SnapshotError.
SnapshotSummary take_snapshot(Endpoint& endpoint, const std::string& path,
                              Duration patience = std::chrono::seconds(60));

}  // namespace holdfast::core
