#pragma once

#include <atomic>
#include <chrono>
#include <condition_variable>
#include <functional>
#include <mutex>

#include "node/rank/rank.h"
#include "node/runtime/background_tasks.h"
#include "node/runtime/thread.h"
#include "wire/saving.h"

namespace holdfast::core {

// Saves the job every so often, and when the view asks for its last snapshot
// (membership/view/view_last_save.cpp). Each rank has one, and the view says which of them does the
// work. A deputy on another node steps in if that one hangs.
class Autosaver {
 public:
  using Log = std::function<void(std::string_view)>;

  // `rank` must last as long as this, and be shut down before stop().
  Autosaver(LocalRank& rank, SavePlan plan, Log log);
  ~Autosaver() { stop(); }
  void stop();

  void expect_end();  // This rank is closing or leaving, so it looks at the view more often.

 private:
  using Instant = std::chrono::steady_clock::time_point;
  // What the view asks of this rank.
  struct Duty {
    bool is_saver = false;
    bool is_deputy = false;
    bool has_finished = false;
    bool is_sealed = false;
    std::optional<Epoch> last_save;     // The seal that awaits one.
    std::optional<RangeId> dead_range;  // That rules this one out.
    std::optional<Epoch> open_in;       // The view, if the store takes writes.
    std::vector<Rank> dead_to_declare;  // Before there can be a seal or a save.
  };
  // One try at a save. It has a thread of its own, as a hung file system would hold that for ever.
  struct Attempt {
    std::optional<Epoch> last_save;
    std::atomic<Instant> stepped;
    std::optional<std::string> failure;  // Set when it ends, under mutex_. Empty for success.
    bool as_deputy = false;              // It first waits for the saver to be stuck.
    bool was_relieved = false;
    bool has_stalled = false;
    Thread thread;
  };

  Duty duty();
  void work();
  void mark_lifted_seals(const Duty& duty);
  void recover(const std::vector<Rank>& dead);
  void step(const Duty& duty);
  void begin(const Duty& duty);
  void await_stuck_saver(Duration limit, const std::function<void()>& on_step);
  std::string save(Attempt& attempt);
  void conclude(const Attempt& attempt, const std::string& failure);
  void watch_for_stall(const Duty& duty);
  void report(Epoch sealed_in, const std::string& failure);

  LocalRank& rank_;
  const SavePlan plan_;
  BackgroundTasks logging_;  // The log is in the job's directory, whose disk may hang.
  const Log log_;
  Instant periodic_due_;
  Duration periodic_retry_{};
  Instant last_due_;
  std::optional<std::pair<Epoch, Instant>> last_failing_since_;
  std::optional<Epoch> reported_;
  bool may_have_lifted_seal_ = false;

  std::mutex mutex_;
  std::condition_variable changed_;
  bool has_news_ = false;
  bool expects_end_ = false;
  bool stopped_ = false;
  std::unique_ptr<Attempt> attempt_;
  Thread thread_;
};

}  // namespace holdfast::core
