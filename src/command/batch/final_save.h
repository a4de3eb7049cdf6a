#pragma once

#include <chrono>
#include <optional>
#include <thread>

#include "command/batch/noticeboard.h"
#include "command/launcher/own_stores.h"

// Whenever a launch is ended, for whatever reason, its store is sealed and saved first.
//
// Whoever ends it, or hears that Slurm is doing so, raises Noticeboard::kSaving or kCancelled, and
// the tasks get SIGTERM. They hold their ranks until kSaveEnded. One node's lead claims a turn and
// saves. It touches kSaving meanwhile, and if that stops, another claims the next turn.
namespace holdfast::tools {

// For those who wait for that save. It counts looks as well as time, so that a stall of this
// process or of the file system accuses no saver.
class SaveWatch {
 public:
  explicit SaveWatch(Noticeboard board) : board_(std::move(board)) {}

  // Whether a saver has shown life since the last look.
  bool look();
  [[nodiscard]] bool has_been_silent_for(core::Duration time) const;
  void start_over();

  // It has begun, and has neither ended nor been given up. This takes a look too.
  [[nodiscard]] bool is_under_way();
  [[nodiscard]] bool is_given_up() const;

 private:
  using Clock = std::chrono::steady_clock;

  Noticeboard board_;
  std::optional<std::filesystem::file_time_type> touched_;
  std::optional<Clock::time_point> silent_since_;
  uint32_t silent_looks_ = 0;
};

bool has_final_save_begun(const Noticeboard& board);

// One task's part in it.
class FinalSave {
 public:
  // When this task's ranks got SIGTERM, if their handlers may run.
  using Handlers = std::optional<std::chrono::steady_clock::time_point>;

  // All three must outlast this.
  FinalSave(const Noticeboard& board, const Orders& orders, const OwnStores& own)
      : board_(board), orders_(orders), own_(own), watch_(board) {}

  // Call it often while the save is due. Returns false once it has ended, or no saver is left.
  // `roster` is null for a task that may not save.
  bool follow(const Roster* roster, Handlers handlers);

 private:
  const Noticeboard& board_;
  const Orders& orders_;
  const OwnStores& own_;
  SaveWatch watch_;
  uint32_t next_turn_ = 0;
  std::jthread saver_;
};

}  // namespace holdfast::tools
