#include "command/batch/save_errands.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "command/batch/slurm.h"
#include "command/launcher/job_view.h"
#include "protocol/membership/view/seating.h"

namespace holdfast::tools {
namespace {

constexpr std::chrono::seconds kErrandRetry{2};
constexpr std::chrono::milliseconds kLookAtLastSave{500};
// Handlers of SIGTERM may write for so long, but the save keeps two thirds of KillWait.
constexpr core::Duration kTimeForHandlers = std::chrono::seconds(3);
constexpr uint32_t kSavesBeforeRequeue = 5;
constexpr uint32_t kMostRefusals = 3;

void announce_requeue(const Noticeboard& board, std::string_view why) {
  board.announce(fmt::format("{}; requeueing the job", why));
}

Launch save_command(const Noticeboard& board, const std::string& series) {
  return {{own_program(), "snapshot", "--dir", board.job_directory()},
          {{"HOLDFAST_SNAPSHOT_DIR", series}}};
}

// A sealed store needs only one holder of each range, but the seal needs the council. If most of
// its seats have died, no view says so. `recover` refuses ranks that answer, and copies that may be
// old.
void replace_lost_council(const Noticeboard& board, const Orders& orders, const Roster& roster,
                          const OwnStores& own) {
  const core::ViewPtr view = view_of_job(board.job_directory());
  if (!view || own.whose(view->plan().lineage.launch) != OwnStores::Whose::kOwn) return;
  std::set<uint32_t> dead;
  for (const core::Rank rank : view->suspended()) dead.insert(view->number_of(rank));
  for (const Slot& slot : roster.slots) {
    if (slot.node == orders.batch_node) dead.insert(slot.ranks.begin(), slot.ranks.end());
  }
  const auto lives = [&](core::Member seat) { return !dead.contains(view->number_of(seat.rank)); };
  const auto seats = static_cast<size_t>(std::ranges::count_if(view->council(), lives));
  if (seats >= core::majority_of(view->council().size())) return;
  std::erase_if(dead, [&](uint32_t rank) {
    return view->numbering().in_store(rank).value >= view->layout().size();
  });
  Errand({{own_program(), "recover", "--dir", board.job_directory(), "--dead-ranks",
           fmt::format("{}", fmt::join(dead, ","))}})
      .await();
}

void wait_for_handlers(std::chrono::steady_clock::time_point began) {
  const auto left = std::chrono::ceil<core::Duration>(began + kTimeForHandlers -
                                                      std::chrono::steady_clock::now());
  const core::Duration kill_wait = ask_kill_wait(left).value_or(core::Duration::max());
  std::this_thread::sleep_until(began + std::min(kTimeForHandlers, kill_wait / 3));
}

}  // namespace

bool requeue(const Noticeboard& board, const Orders& orders, std::string_view why) {
  announce_requeue(board, why);
  Errand errand(scheduler_for(orders)->requeue_command(board));
  if (errand.await()) return true;
  board.announce("Slurm did not requeue the job: " + errand.output());
  return false;
}

Launch hasty_save_command(const Noticeboard& board, const Orders& orders) {
  Launch save = save_command(board, orders.series);
  save.command.emplace_back("--hasty");
  return save;
}

void announce_hasty_save(const Noticeboard& board, Errand& save) {
  const char* failure = save.exit_code() == 0 ? "" : "the job could not save itself: ";
  board.announce(failure + std::string(absl::StripTrailingAsciiWhitespace(save.output())));
}

void requeue_and_save(const Noticeboard& board, const Orders& orders, const Roster& roster,
                      const OwnStores& own,
                      std::optional<std::chrono::steady_clock::time_point> handlers_began,
                      std::string_view why) {
  Errand errand(scheduler_for(orders)->requeue_command(board));
  if (handlers_began) wait_for_handlers(*handlers_began);
  Errand save(hasty_save_command(board, orders));
  announce_requeue(board, why);  // Only now, as it may wait for the file system.
  // If the save never ends, Slurm's kill does.
  do {
    replace_lost_council(board, orders, roster, own);
  } while (!save.await(kLookAtLastSave) && !save.exit_code());
  announce_hasty_save(board, save);
  if (!errand.await()) board.announce("Slurm did not requeue the job: " + errand.output());
}

bool SaveErrands::may_yet_save() const { return wish_ && failures_ < kSavesBeforeRequeue; }

bool SaveErrands::was_refused_requeue() const { return refusals_ >= kMostRefusals; }

void SaveErrands::ask(Wish wish) {
  if (errand_ && is_requeueing_) return;
  board_.announce(fmt::format("saving the job {}", wish.occasion));
  if (wish.requeue_reason.empty() && is_to_requeue()) return;
  wish_ = std::move(wish);
  errand_.reset();
  failures_ = 0;
  next_try_ = {};
}

void SaveErrands::requeue_unsaved(std::string reason) {
  if (errand_ && is_requeueing_) return;
  wish_ = {"", std::move(reason), true};
  failures_ = kSavesBeforeRequeue;
  start_requeue();
}

void SaveErrands::start_requeue() {
  is_requeueing_ = true;
  announce_requeue(board_, wish_->requeue_reason);
  errand_.emplace(scheduler_->requeue_command(board_));
}

void SaveErrands::follow(bool is_store_sound) {
  if (errand_ && errand_->exit_code()) {
    const bool is_done = errand_->exit_code() == 0;
    const std::string output(absl::StripTrailingAsciiWhitespace(errand_->output()));
    errand_.reset();
    next_try_ = Clock::now() + kErrandRetry;
    is_requeueing_ ? on_requeued(is_done, output) : on_saved(is_done, output, is_store_sound);
  }
  if (errand_ || !wish_ || Clock::now() < next_try_) return;
  is_requeueing_ = false;
  errand_.emplace(save_command(board_, series_));
}

void SaveErrands::on_saved(bool is_whole, const std::string& output, bool is_store_sound) {
  if (is_whole) {
    board_.announce(output);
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
