#pragma once

#include <array>
#include <memory>
#include <mutex>
#include <string>

#include "node/runtime/endpoint.h"
#include "snapshot/format.h"
#include "wire/cut_terms.h"

namespace holdfast::core {

enum class PartState : uint8_t { kWriting, kWritten, kCutLost, kFailed, kLast = kFailed };

// The answer to Op::kSnapshot.
struct PartReport {
  PartState state = PartState::kWriting;
  SnapshotPart part;
  Generation generation;  // Bounds the versions of erased keys too, which the file does not show.
  std::string error;
  Version cut = 0;              // The version of the cut that was written.
  uint64_t progress = 0;        // Rises while the writer advances, also with an earlier range.
  bool has_met_damage = false;  // In the earlier snapshot that it shares with.
  HOLDFAST_FIELDS(state, part, generation, error, cut, progress, has_met_damage)
};

// Op::kSnapshot names a directory to write in. With one of these endings it names a file of a hasty
// save: any to sync, or a range's whose shared blocks are to be read back.
inline constexpr std::string_view kSyncRequest = "/sync";
inline constexpr std::string_view kCheckRequest = "/check";

SaveKind kind_of_save(std::string_view directory);  // Or of such a request.

SnapshotError unavailable_range(RangeId range);

// Writes the ranges that this rank is asked to save, each from the cut that is named after the
// directory. Saves of one kind into one parent directory take turns. Others go on side by side, so
// a file system that hangs stops only its own. All methods are thread-safe.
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

  // Work waits until this is called. It starts the first thread at once, as the program may use
  // up the limit on threads before it saves. `endpoint` must last until stop() returns.
  void start(Endpoint& endpoint);
  // Does not wait for a slow file system. The thread then ends by itself when its call returns.
  void stop();

 private:
  class Worker;
  struct Lane {
    std::shared_ptr<Worker> worker;
    std::pair<SaveKind, std::filesystem::path> serves;  // The kind and the parent, or did so last.
  };
  static constexpr size_t kLanesForAnySave = 4;

  Worker* worker_for(RangeId range, std::string_view directory);

  std::mutex mutex_;
  std::array<Lane, kLanesForAnySave + static_cast<size_t>(SaveKind::kLast)> lanes_;
};

}  // namespace holdfast::core
