#include "command/batch/save_errands.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <thread>

#include "command/batch/final_save.h"
#include "command/batch/slurm.h"

namespace holdfast::tools {
namespace {

constexpr std::chrono::seconds kErrandRetry{2};
constexpr uint32_t kSavesBeforeRequeue = 5;
constexpr uint32_t kMostRefusals = 3;
constexpr uint32_t kMostTriesOfRequeue = 30;  // While Slurm does not answer.

void announce_requeue(const Noticeboard& board, std::string_view why) {
  board.announce(fmt::format("{}; requeueing the job", why));
}

Launch save_command(const Noticeboard& board, const std::string& series) {
  return {{own_program(), "snapshot", "--dir", board.job_directory()},
          {{"HOLDFAST_SNAPSHOT_DIR", series}}};
}

// To all steps, as the requeue's own would go.
Launch sigterm_command(const Orders& orders) {
  const bool may_be_in_array = std::ranges::any_of(
      orders.slurm_variables, [](const auto& each) { return each.first == "SLURM_ARRAY_JOB_ID"; });
  return slurm_command(
      {"scancel", "--signal=TERM", may_be_in_array ? ask_name_to_cancel(orders.job) : orders.job});
}

}  // namespace

bool requeue(const Noticeboard& board, const Orders& orders, std::string_view why) {
  announce_requeue(board, why);
  for (uint32_t tries = 1;; ++tries) {
    Errand errand(scheduler_for(orders)->requeue_command(board));
    if (errand.await()) return true;
    board.announce("Slurm did not requeue the job: " + errand.output());
    if (tries == kMostTriesOfRequeue ||
        (errand.exit_code() && !is_slurm_unreachable(errand.output())))
      return false;
    std::this_thread::sleep_for(kErrandRetry);
  }
}

Launch final_save_command(const Noticeboard& board, const std::string& series) {
  Launch save = save_command(board, series);
  save.command.emplace_back("--hasty");
  return save;
}

bool SaveErrands::may_yet_save() const { return wish_ && failures_ < kSavesBeforeRequeue; }

bool SaveErrands::was_refused_requeue() const { return refusals_ >= kMostRefusals; }

void SaveErrands::ask(Wish wish) {
  if (is_requeueing() || step_ == Step::kEndingRanks) return;
  board_.announce(fmt::format("saving the job {}", wish.occasion));
  if (wish.requeue_reason.empty() && is_to_requeue()) return;
  wish_ = std::move(wish);
  errand_.reset();
  failures_ = 0;
  next_try_ = {};
}

void SaveErrands::requeue_unsaved(std::string reason) {
  if (step_ != Step::kSaving) return;
  wish_ = {"", std::move(reason), true};
  failures_ = kSavesBeforeRequeue;
  start_requeue();
}

void SaveErrands::start(Step step) {
  step_ = step;
  switch (step) {
    case Step::kSaving:
      errand_.emplace(
          (wish_->is_final ? final_save_command : save_command)(board_, orders_.series));
      break;
    case Step::kAsking:
      errand_.emplace(status_query(orders_.job));
      break;
    case Step::kEndingRanks:
      errand_.emplace(sigterm_command(orders_));
      break;
    case Step::kRequeueing:
      errand_.emplace(scheduler_->requeue_command(board_));
      break;
  }
}

void SaveErrands::start_requeue() {
  announce_requeue(board_, wish_->requeue_reason);
  const bool is_saved = failures_ < kSavesBeforeRequeue || !wish_->requeues_unsaved;
  start(orders_.is_under_slurm() && is_saved ? Step::kAsking : Step::kRequeueing);
}

void SaveErrands::follow(bool is_store_sound) {
  if (errand_ && errand_->exit_code()) {
    const bool is_done = errand_->exit_code() == 0;
    const std::string output(absl::StripTrailingAsciiWhitespace(errand_->output()));
    errand_.reset();
    next_try_ = Clock::now() + kErrandRetry;
    switch (step_) {
      case Step::kSaving:
        on_saved(is_done, output, is_store_sound);
        break;
      case Step::kAsking:
        on_answer(output);
        break;
      case Step::kEndingRanks:
        on_ranks_told(is_done, output);
        break;
      case Step::kRequeueing:
        on_requeued(is_done, output);
        break;
    }
  }
  if (errand_ || Clock::now() < next_try_) return;
  if (step_ == Step::kEndingRanks) return start(step_);
  if (wish_) start(Step::kSaving);
}

// A sealed job cannot go on, so it is not sealed for a requeue that Slurm is sure to refuse.
// KillWait may be too short for the final save, so that comes before the requeue.
void SaveErrands::on_answer(const std::string& output) {
  const std::optional<JobStatus> status = parse_status(output);
  if (!wish_) return;
  if (!status) return on_requeued(false, output);
  const auto raise = [&](const char* flag) { return board_.raise(flag) || board_.is_raised(flag); };
  if (status->may_be_requeued && raise(Noticeboard::kHandedOn)) {
    if (raise(Noticeboard::kSaving)) return start(Step::kEndingRanks);
    board_.lower(Noticeboard::kHandedOn);
  }
  start(Step::kRequeueing);
}

// There is no way back, as a signal that Slurm has not confirmed may yet arrive.
void SaveErrands::on_ranks_told(bool is_done, const std::string& output) {
  if (is_done || has_final_save_begun(board_)) {
    next_try_ = Clock::time_point::max();
  } else if (std::exchange(last_failure_, output) != output) {
    board_.announce("Slurm has yet to signal the job's steps: " + output);
  }
}

void SaveErrands::on_saved(bool is_whole, const std::string& output, bool is_store_sound) {
  if (is_whole) {
    board_.announce(output);
    failures_ = 0;
  } else if (++failures_ <= kSavesBeforeRequeue || output != last_failure_) {
    board_.announce(fmt::format("the job could not save itself, and tries again: {}", output));
  }
  last_failure_ = output;
  if (!wish_) return;
  // A sound store is never ended unsaved, as its file system may yet be mended.
  const bool gives_up =
      wish_->requeues_unsaved && !is_store_sound && failures_ >= kSavesBeforeRequeue;
  if (!is_whole && !gives_up) return;
  if (!is_to_requeue()) return wish_.reset();
  start_requeue();
}

// The job has run on meanwhile, so another try begins with another save.
void SaveErrands::on_requeued(bool is_granted, const std::string& output) {
  if (is_granted) {
    next_try_ = Clock::time_point::max();
    return;
  }
  board_.announce(scheduler_->name() + " did not requeue the job: " + output);
  if (!is_slurm_unreachable(output)) ++refusals_;
  if (was_refused_requeue()) wish_.reset();
}

}  // namespace holdfast::tools
