#pragma once

#include <chrono>

#include "command/batch/noticeboard.h"
#include "command/batch/scheduler.h"
#include "command/launcher/own_stores.h"

namespace holdfast::tools {

// A job that has been requeued so often is not requeued for a fault again.
inline constexpr uint32_t kMostRequeues = 100;

// Saves the job for the supervisor, and then requeues it if asked. Both are repeated if they fail.
// That save finds a bad disk while the job can still go on. A final one (final_save.h) follows it
// before the requeue. This never blocks for long, and needs no room in the job's directory.
class SaveErrands {
 public:
  struct Wish {
    std::string occasion;
    std::string requeue_reason;  // If that is to follow the save.
    // Whether to requeue even if the store is too broken to be saved.
    bool requeues_unsaved = false;
    bool is_final = false;  // Nothing writes any more, so the store is sealed first.
  };

  SaveErrands(Noticeboard board, const Orders& orders)
      : board_(std::move(board)), orders_(orders), scheduler_(scheduler_for(orders)) {}

  void ask(Wish wish);                       // Takes the place of an earlier one.
  void requeue_unsaved(std::string reason);  // The store is dead, or there is no time.
  void call_off() { wish_.reset(); }
  void follow(bool is_store_sound);  // Call it every round.

  [[nodiscard]] bool is_to_requeue() const { return wish_ && !wish_->requeue_reason.empty(); }
  [[nodiscard]] bool may_yet_save() const;  // It has been asked to, and has not failed too often.
  [[nodiscard]] bool was_refused_requeue() const;

 private:
  using Clock = std::chrono::steady_clock;

  // Under Slurm a requeue begins with a question, and the final save's node does the rest.
  enum class Step : uint8_t { kSaving, kAsking, kEndingRanks, kRequeueing };

  [[nodiscard]] bool is_requeueing() const { return errand_ && step_ != Step::kSaving; }
  void start(Step step);
  void start_requeue();
  void on_answer(const std::string& output);
  void on_ranks_told(bool is_done, const std::string& output);
  void on_saved(bool is_whole, const std::string& output, bool is_store_sound);
  void on_requeued(bool is_granted, const std::string& output);

  Noticeboard board_;
  Orders orders_;
  std::unique_ptr<Scheduler> scheduler_;
  std::optional<Wish> wish_;
  std::optional<Errand> errand_;
  Step step_ = Step::kSaving;  // What errand_ does, or did last.
  Clock::time_point next_try_;
  uint32_t failures_ = 0;
  uint32_t refusals_ = 0;
  std::string last_failure_;
};

// Asks Slurm to run the job again. Returns whether it agreed.
bool requeue(const Noticeboard& board, const Orders& orders, std::string_view why);

// It seals the store for good, and then saves it.
Launch final_save_command(const Noticeboard& board, const std::string& series);

}  // namespace holdfast::tools
