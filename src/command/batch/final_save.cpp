#include "command/batch/final_save.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <set>

#include "command/batch/save_errands.h"
#include "command/batch/slurm.h"
#include "command/batch/unsaved_writes.h"
#include "command/launcher/job_view.h"
#include "node/directory/launcher_marks.h"
#include "protocol/membership/view/seating.h"

namespace holdfast::tools {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
namespace fs = std::filesystem;

constexpr uint32_t kMostTurns = 3;
constexpr core::Duration kSaversBeat = 250ms;
constexpr core::Duration kSaverIsLostAfter = 3s;
constexpr core::Duration kSaveIsGivenUpAfter = 20s;
constexpr uint32_t kLooksToJudgeSaver = 5;
constexpr core::Duration kLookAtFinalSave = 500ms;
constexpr core::Duration kStoreIsDeadAfter = 5s;
// Handlers of SIGTERM may write for so long, but the save keeps two thirds of KillWait.
constexpr core::Duration kTimeForHandlers = 3s;
// Without Slurm, from the saver's own signal until the seal. PBS's default gives 10 s in all.
constexpr core::Duration kLongestWaitForHolds = 4s;
constexpr core::Duration kTimeAfterSignal = 1s;
constexpr core::Duration kLookAtHolds = 50ms;

std::string flag_of_turn(uint32_t turn) { return fmt::format("saver.{}", turn); }

// One try. It waits, so it has a thread to itself.
class SaversTurn {
 public:
  SaversTurn(const Noticeboard& board, const Orders& orders, const OwnStores& own, Roster roster,
             std::stop_token stop)
      : board_(board),
        orders_(orders),
        own_(own),
        roster_(std::move(roster)),
        stop_(std::move(stop)) {}

  void take(uint32_t turn, FinalSave::Handlers handlers) {
    if (!orders_.is_under_slurm()) std::ignore = board_.raise(Noticeboard::kSaving);
    const std::jthread beat([this](const std::stop_token& done) {
      for (; !done.stop_requested(); std::this_thread::sleep_for(kSaversBeat))
        board_.touch(Noticeboard::kSaving);
    });
    // On the side, as these may wait for the file system.
    const std::jthread tell([this] {
      core::note_ending(orders_.exit.notes);
      board_.announce("saving the job as it ends");
    });
    bool is_saved = false;
    Clock::time_point began = Clock::now();
    try {
      if (turn == 0) orders_.is_under_slurm() ? await_handlers(handlers) : await_holds();
      began = Clock::now();
      is_saved = save_all();
    } catch (const std::exception& error) {
      announce_failure(error.what());
    }
    // The fault may be this node's. But a save that has failed slowly has had its retries.
    const bool passes_turn =
        !is_saved && turn + 1 < kMostTurns && Clock::now() < began + kSaveIsGivenUpAfter;
    if (stop_.stop_requested() || passes_turn) return;
    if (!is_saved) std::ignore = board_.raise(Noticeboard::kSaveFailed);
    // While the ranks are held, or the script could take their end for the job's.
    if (orders_.is_under_slurm() && board_.is_raised(Noticeboard::kHandedOn) &&
        !requeue(board_, orders_, "the job has been saved for its next run")) {
      board_.lower(Noticeboard::kHandedOn);
    }
    std::ignore = board_.raise(Noticeboard::kSaveEnded);
  }

 private:
  void announce_failure(std::string_view why) const {
    board_.announce(fmt::format("the job could not save itself: {}", why));
  }

  void await_handlers(FinalSave::Handlers began) const {
    if (!began) return;
    const auto left = [&] {
      return std::chrono::ceil<core::Duration>(*began + kTimeForHandlers - Clock::now());
    };
    const core::Duration kill_wait = ask_kill_wait(left()).value_or(core::Duration::max());
    const auto is_in_grace_time = [&] { return board_.is_raised(Noticeboard::kInGraceTime); };
    const std::optional<JobStatus> status =
        is_in_grace_time() ? ask_status(orders_.job, left()) : std::nullopt;
    // The program may count on that time, so it gets half.
    const core::Duration grace = status ? status->time_left.value_or(0s) : 0s;
    while (Clock::now() < *began + grace / 2 && is_in_grace_time())
      std::this_thread::sleep_for(kLookAtFinalSave);
    std::this_thread::sleep_until(*began + std::min(kTimeForHandlers, kill_wait / 3));
  }

  // The seal fails the programs' writes, so all tasks must be holding their ranks by then.
  void await_holds() const {
    const Clock::time_point latest = Clock::now() + kLongestWaitForHolds + kTimeAfterSignal;
    if (const std::optional<uint32_t> rank = first_unheld(latest)) {
      board_.announce(
          fmt::format("rank {} is not known to be held for the save, which cannot wait", *rank));
    }
    std::this_thread::sleep_until(std::min(Clock::now() + kTimeAfterSignal, latest));
  }

  // Waits until each rank is held by its task, is down in the store, or stores nothing.
  [[nodiscard]] std::optional<uint32_t> first_unheld(Clock::time_point latest) const {
    std::set<uint32_t> awaited;
    for (const Slot& slot : roster_.slots) {
      if (!slot.is_lost) awaited.insert(slot.ranks.begin(), slot.ranks.end());
    }
    for (auto next_view = Clock::now() + 1s; Clock::now() < latest;
         std::this_thread::sleep_for(kLookAtHolds)) {
      while (!awaited.empty() && board_.is_raised(Noticeboard::held_flag(*awaited.begin())))
        awaited.erase(awaited.begin());
      if (awaited.empty()) break;
      if (Clock::now() < next_view) continue;
      if (const core::ViewPtr view = view_of_job(board_.job_directory())) {
        for (const core::Rank rank : view->suspended()) awaited.erase(view->number_of(rank));
        const core::Numbering& numbering = view->numbering();
        std::erase_if(awaited,
                      [&](uint32_t rank) { return numbering.is_thin(numbering.in_store(rank)); });
      }
      next_view = Clock::now() + kLookAtFinalSave;
    }
    return awaited.empty() ? std::nullopt : std::optional(*awaited.begin());
  }

  [[nodiscard]] bool is_open(const fs::path& store) const {
    const std::vector<fs::path> open = own_.open_stores(roster_.size());
    return std::ranges::count(open, store) > 0;
  }

  [[nodiscard]] bool save_all() const {
    bool is_done = true;
    for (const fs::path& store : own_.open_stores(roster_.size())) is_done &= save(store);
    return is_done;
  }

  // False if another try may do better.
  [[nodiscard]] bool save(const fs::path& store) const {
    if (seal_if_restoring(store)) return true;
    Errand save(final_save_command(store, orders_.series));
    for (Clock::time_point answered = Clock::now();
         !save.await(kLookAtFinalSave) && !save.exit_code() && !stop_.stop_requested();) {
      if (const core::ViewPtr view = view_of_job(store)) {
        replace_lost_council(store, *view);
        answered = Clock::now();
      } else if (is_open(store) && Clock::now() > answered + kStoreIsDeadAfter &&
                 !core::job_answers(store)) {
        break;
      }
    }
    const std::string output(absl::StripTrailingAsciiWhitespace(save.output()));
    if (save.exit_code() == 0) board_.announce(output);
    if (save.exit_code() == 0 || !is_open(store) || stop_.stop_requested()) return true;
    const bool answers = save.exit_code() && view_of_job(store);
    announce_failure(answers || !output.empty() ? output : "its store does not answer");
    if (!answers) std::ignore = board_.raise(Noticeboard::kSaveFailed);
    return !answers;
  }

  // A store that is sealed before it has loaded its snapshot has never taken a write.
  [[nodiscard]] bool seal_if_restoring(const fs::path& directory) const {
    const std::unique_ptr<core::Endpoint> store = try_to_attach(directory);
    for (const auto latest = Clock::now() + kStoreIsDeadAfter; store && Clock::now() < latest;
         std::this_thread::sleep_for(kLookAtHolds)) {
      const auto view =
          core::decode_value<core::ViewImage>(store->run({.op = core::Op::kView}).value);
      if (!view || view->restore.shares.empty()) break;
      if (view->seals_for_good) {
        note_unwritten(orders_.exit.notes, view->plan);
        board_.announce("the store was still loading its snapshot, so there is nothing to save");
        return true;
      }
      store->run({.op = core::Op::kSeal});
    }
    return false;
  }

  // A sealed store needs only one holder of each range, but the seal needs the council. If most of
  // its seats have died, no view says so. `recover` refuses ranks that answer, and copies that may
  // be old.
  void replace_lost_council(const fs::path& store, const core::View& view) const {
    if (store == own_.directory() &&
        own_.whose(view.plan().lineage.launch) != OwnStores::Whose::kOwn) {
      return;
    }
    std::set<uint32_t> dead;
    for (const core::Rank rank : view.suspended()) dead.insert(view.number_of(rank));
    const bool has_lost_batch_node = board_.is_raised(Noticeboard::kRequeued);
    for (const Slot& slot : roster_.slots) {
      if (slot.is_lost || (has_lost_batch_node && slot.node == orders_.batch_node))
        dead.insert(slot.ranks.begin(), slot.ranks.end());
    }
    const auto lives = [&](core::Member seat) { return !dead.contains(view.number_of(seat.rank)); };
    const auto seats = static_cast<size_t>(std::ranges::count_if(view.council(), lives));
    if (seats >= core::majority_of(view.council().size())) return;
    std::erase_if(dead, [&](uint32_t rank) {
      return view.numbering().in_store(rank).value >= view.layout().size();
    });
    Errand({{own_program(), "recover", "--dir", store, "--dead-ranks",
             fmt::format("{}", fmt::join(dead, ","))}})
        .await();
  }

  const Noticeboard& board_;
  const Orders& orders_;
  const OwnStores& own_;
  const Roster roster_;
  const std::stop_token stop_;
};

}  // namespace

bool SaveWatch::look() {
  const std::optional<std::filesystem::file_time_type> touched =
      board_.touched(Noticeboard::kSaving);
  const bool has_changed = std::exchange(touched_, touched) != touched && touched;
  if (has_changed || !silent_since_) start_over();
  ++silent_looks_;
  return has_changed;
}

void SaveWatch::start_over() {
  silent_since_ = Clock::now();
  silent_looks_ = 0;
}

bool SaveWatch::has_been_silent_for(core::Duration time) const {
  return silent_looks_ > kLooksToJudgeSaver && Clock::now() > *silent_since_ + time;
}

bool SaveWatch::is_given_up() const { return has_been_silent_for(kSaveIsGivenUpAfter); }

bool SaveWatch::is_under_way() {
  if (!has_final_save_begun(board_) || board_.is_raised(Noticeboard::kSaveEnded)) return false;
  look();
  return !is_given_up();
}

bool has_final_save_begun(const Noticeboard& board) { return board.is_raised(flag_of_turn(0)); }

bool FinalSave::follow(const Roster* roster, Handlers handlers) {
  // The first turn is claimed before any look, as those take time.
  if (roster == nullptr || next_turn_ > 0) {
    if (board_.is_raised(Noticeboard::kSaveEnded)) return false;
    watch_.look();
  }
  const bool is_due = next_turn_ == 0 || watch_.has_been_silent_for(kSaverIsLostAfter);
  if (roster != nullptr && is_due && next_turn_ < kMostTurns) {
    const uint32_t turn = next_turn_++;
    // In a directory with no room, it is better that several save than none.
    if (board_.raise(flag_of_turn(turn)) || !board_.is_raised(flag_of_turn(turn))) {
      saver_ = std::jthread([this, turn, handlers, slots = *roster](const std::stop_token& stop) {
        SaversTurn(board_, orders_, own_, slots, stop).take(turn, handlers);
      });
    }
    watch_.start_over();
  }
  return !watch_.is_given_up();
}

}  // namespace holdfast::tools
