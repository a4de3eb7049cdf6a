#pragma once

#include <chrono>

#include "command/batch/noticeboard.h"
#include "command/batch/scheduler.h"
#include "command/launcher/own_stores.h"

namespace holdfast::tools {

// A job that has been requeued so often is not requeued for a fault again.
inline constexpr uint32_t kMostRequeues = 100;

// Saves the job for the supervisor, and then requeues it if asked. Both are repeated if they fail.
// It never blocks, and needs no room in the job's directory.
class SaveErrands {
 public:
  struct Wish {
    std::string occasion;
    std::string requeue_reason;  // If that is to follow the save.
    // Whether to requeue even if the store is too broken to be saved.
    bool requeues_unsaved = false;
  };

  SaveErrands(Noticeboard board, const Orders& orders)
      : board_(std::move(board)), scheduler_(scheduler_for(orders)), series_(orders.series) {}

  void ask(Wish wish);                       // Takes the place of an earlier one.
  void requeue_unsaved(std::string reason);  // The store is dead.
  void call_off() { wish_.reset(); }
  void follow(bool is_store_sound);  // Call it every round.

  [[nodiscard]] bool is_to_requeue() const { return wish_ && !wish_->requeue_reason.empty(); }
  [[nodiscard]] bool may_yet_save() const;  // It has been asked to, and has not failed too often.
  [[nodiscard]] bool was_refused_requeue() const;

 private:
  using Clock = std::chrono::steady_clock;

  void start_requeue();
  void on_saved(bool is_whole, const std::string& output, bool is_store_sound);
  void on_requeued(bool is_granted, const std::string& output);

  Noticeboard board_;
  std::unique_ptr<Scheduler> scheduler_;
  std::string series_;
  std::optional<Wish> wish_;
  std::optional<Errand> errand_;
  bool is_requeueing_ = false;  // What errand_ does.
  Clock::time_point next_try_;
  uint32_t failures_ = 0;
  uint32_t refusals_ = 0;
  std::string last_failure_;
};

// Asks Slurm to run the job again. Returns whether it agreed.
bool requeue(const Noticeboard& board, const Orders& orders, std::string_view why);

// It seals the store, and then saves it.
Launch hasty_save_command(const Noticeboard& board, const Orders& orders);
void announce_hasty_save(const Noticeboard& board, Errand& save);

// For a job that Slurm is ending. Asks it to run the job again, gives handlers of SIGTERM their
// time if told when they began, seals the store and saves it without the batch node. Waits for
// both.
void requeue_and_save(const Noticeboard& board, const Orders& orders, const Roster& roster,
                      const OwnStores& own,
                      std::optional<std::chrono::steady_clock::time_point> handlers_began,
                      std::string_view why);

}  // namespace holdfast::tools
