#pragma once

#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>

#include "rank/rank.h"
#include "runtime/thread.h"
#include "snapshot/series.h"

namespace holdfast::core {

// Saves the job every so often, and at close. Each rank has one, and that of the lowest rank that
// is up does the work.
class Autosaver {
 public:
  using Log = std::function<void(std::string_view)>;

  // `rank` must last as long as this, and be shut down before stop().
  Autosaver(LocalRank& rank, SeriesOptions series, Log log);
  ~Autosaver() { stop(); }
  void stop();

  // Call it before Op::kClose, until it is true. The lowest rank that has yet to close keeps the
  // job open, until all others wait in close and it has saved what they wrote.
  bool may_close(Duration wait);
  // Call it once the job has closed. Throws SnapshotError on one rank if that snapshot is missing.
  void check_last_snapshot();

 private:
  using Instant = std::chrono::steady_clock::time_point;
  struct Survey {
    bool is_lowest = true;            // Of the ranks that are up and stay.
    std::optional<Rank> lowest_open;  // Of those that have not called close.
    bool others_are_open = false;
  };

  bool may_still_write(const Peer& peer, Rank rank);
  Survey survey(const Peer& peer);
  bool has_lost_council();
  void work();
  std::string save();  // Returns the failure, if any.

  LocalRank& rank_;
  const SeriesOptions series_;
  const Log log_;
  Instant next_probe_;
  uint32_t failed_probes_ = 0;
  Epoch last_silence_;  // The latest view that suspended a rank which may come back.
  Time silent_until_;   // By Peer::awake.

  std::mutex mutex_;
  std::condition_variable changed_;
  bool closing_ = false;
  bool may_close_ = false;
  bool stopped_ = false;
  std::optional<std::string> last_save_;  // Its failure, or empty.
  std::optional<Rank> awaited_;           // The rank that this one left that save to.
  Thread thread_;
};

}  // namespace holdfast::core
