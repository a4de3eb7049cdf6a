#pragma once

#include <memory>
#include <string>

#include "node/runtime/endpoint.h"
#include "snapshot/format.h"

namespace holdfast::core {

enum class PartState : uint8_t { kWriting, kWritten, kCutLost, kFailed, kLast = kFailed };

// The answer to Op::kSnapshot.
struct PartReport {
  PartState state = PartState::kWriting;
  SnapshotPart part;
  Generation generation;  // Bounds the versions of erased keys too, which the file does not show.
  std::string error;
  Version cut = 0;        // The version of the cut that was written.
  uint64_t progress = 0;  // Rises while the writer advances, also with an earlier range.
  HOLDFAST_FIELDS(state, part, generation, error, cut, progress)
};

// Op::kSnapshot names a directory to write in, or with this ending a written file to sync.
inline constexpr std::string_view kSyncRequest = "/sync";

SnapshotError unavailable_range(RangeId range);

// Writes the ranges that this rank is asked to save, one at a time, each from the cut that is named
// after the directory. All methods are thread-safe.
class SnapshotWriter {
 public:
  SnapshotWriter();
  SnapshotWriter(const SnapshotWriter&) = delete;
  SnapshotWriter& operator=(const SnapshotWriter&) = delete;
  ~SnapshotWriter() { stop(); }

  // Answers Op::kSnapshot for one of so many ranges, which is in `generation` in this rank's view.
  // The first call for a range and directory queues the work. It neither blocks nor calls the
  // endpoint.
  Outcome answer(RangeId range, size_t ranges, Generation generation, std::string_view directory);

  // Work waits until this is called. It starts the writer's thread at once, as the program may use
  // up the limit on threads before it saves. `endpoint` must last until stop() returns.
  void start(Endpoint& endpoint);
  // Does not wait for a slow file system. The thread then ends by itself when its call returns.
  void stop();

 private:
  class Worker;
  const std::shared_ptr<Worker> worker_;
  // For a hasty save, which must not wait behind another's disk. Its thread starts with its work.
  const std::shared_ptr<Worker> hasty_worker_;
};

}  // namespace holdfast::core
