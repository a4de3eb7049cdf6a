#pragma once

#include <atomic>
#include <condition_variable>
#include <list>
#include <mutex>
#include <optional>
#include <string>

#include "runtime/endpoint.h"
#include "runtime/thread.h"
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

// For names that no other process picks.
std::string unique_suffix();
SnapshotError unavailable_range(RangeId range);

// Writes the ranges that this rank is asked to save, one at a time, each from the cut that is named
// after the directory. It has a thread only while it has work. All methods are thread-safe.
class SnapshotWriter {
 public:
  static constexpr uint64_t kBytesPerSecond = uint64_t{128} << 20;

  ~SnapshotWriter() { stop(); }

  // Answers Op::kSnapshot for a range that is in `generation` in this rank's view. The first call
  // for a range and directory queues the work. It neither blocks nor calls the endpoint.
  Outcome answer(RangeId range, Generation generation, std::string_view directory);

  // Work waits until this is called. `endpoint` must last until stop() returns.
  void start(Endpoint& endpoint);
  void stop();

 private:
  struct Task {
    RangeId range;
    std::string directory;
    PartReport report;
    bool begun = false;
  };

  void wake();
  void work();
  std::optional<PartReport> write_range(RangeId range, const std::string& directory);
  bool rest_until(std::chrono::steady_clock::time_point time);

  std::mutex mutex_;
  std::condition_variable stop_requested_;
  std::list<Task> tasks_;  // Oldest first.
  Endpoint* endpoint_ = nullptr;
  Thread thread_;
  std::atomic<uint64_t> progress_ = 0;
  bool working_ = false;
  bool stopped_ = false;
};

}  // namespace holdfast::core
