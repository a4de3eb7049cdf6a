#pragma once

#include <filesystem>
#include <memory>

#include "node/runtime/endpoint.h"

namespace holdfast::core {

// The snapshot at `path`, or the newest in it. Says on stderr what it passes over.
std::filesystem::path snapshot_to_read(const std::filesystem::path& path);

// Answers gets and scans from a snapshot's files, with no job. It reads only what
// the index leads to. Any other call throws std::invalid_argument, and a damaged
// file SnapshotError. `path` may also be a directory of snapshots, whose newest is opened.
std::unique_ptr<Endpoint> open_saved_store(const std::filesystem::path& path);

}  // namespace holdfast::core
