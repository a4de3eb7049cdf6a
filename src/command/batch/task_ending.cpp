#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "client/policy/sigterm_hold.h"
#include "command/batch/node_task.h"
#include "command/batch/slurm.h"
#include "command/batch/stage_list.h"

namespace holdfast::tools {
namespace {

using namespace std::chrono_literals;

constexpr uint32_t kLooksInHold = 10;  // In each period, while the ranks' SIGTERM is held.
constexpr core::Duration kLongestHoldForAnswer = SignalRelay::kLongestHoldInDoubt;
// The least hold, as a node that has taken over from the script goes on until it has asked Slurm.
constexpr core::Duration kTimeToRaiseFlag = 2s;
constexpr core::Duration kQuickAnswer = 500ms;
// A rank that ends so soon after a SIGTERM has done as it was told, and is not restarted.
constexpr core::Duration kObeysSignalWithin = 300s;

}  // namespace

// A handler may end its process in any way, but for SIGKILL.
bool NodeTask::obeys_sigterm(int code) const {
  return signalled_at_ && Clock::now() < *signalled_at_ + kObeysSignalWithin &&
         code != 128 + SIGKILL;
}

// SIGTERM may be only a warning, which the ranks outlive. A few nodes ask Slurm, far apart, so
// that one of them is there, and tell the others if the job is ending.
void NodeTask::take_sigterm() {
  if (!roster_ || !signals_.take_sigterm()) return;
  signalled_at_ = Clock::now();
  next_look_for_end_ = {};
  // Nobody can say what it means. So this node ends, and is lost to the others if they go on.
  if (!scheduler_->has_controller()) is_terminated_ = true;
  if (!scheduler_->has_controller() || !is_lead() || requeue_) return;
  const std::vector<Slot>& slots = roster_->slots;
  if (!supervisor_ && node_ != slots.back().node && node_ != slots[slots.size() / 2].node &&
      node_ != slots[slots.size() / 4].node) {
    return;
  }
  const absl::Cleanup has_asked = [&] { board_.lower(Noticeboard::kAskingSlurm); };
  const std::optional<JobStatus> status = ask_slurm_in_hold();
  if (!status || (status->state == "RUNNING" && !status->is_preempted)) return;
  is_terminated_ = true;
  signals_.prolong_hold();
  if (status->state == "RUNNING") {
    static_cast<void>(board_.raise(Noticeboard::kInGraceTime));
  } else {
    board_.lower(Noticeboard::kInGraceTime);
  }
  // Before the requeue's flag, as the other nodes hold their ranks only so long without it.
  static_cast<void>(board_.raise(Noticeboard::kSaving));
  is_save_due_ = true;
  // Slurm fails a job whose script is killed with the batch node, and then signals its tasks.
  if (status->has_lost_script() && orders_.restart_count < kMostRequeues &&
      board_.raise(Noticeboard::kRequeued)) {
    requeue_.emplace(scheduler_->requeue_command(board_));
    board_.announce("Slurm has ended the job with its batch script; requeueing the job");
  }
  if (!std::filesystem::exists(orders_.exit.file)) record_exit(orders_.exit, false);
  if (requeue_ && roster_->exit_code) requeue_->await();  // No hold keeps this task for it.
}

std::optional<JobStatus> NodeTask::ask_slurm() const { return ask_status(orders_.job, 10s); }

// The ranks must outlive a slow answer, as the job may have to be saved.
std::optional<JobStatus> NodeTask::ask_slurm_in_hold() {
  std::optional<Errand> query(std::in_place, status_query(orders_.job));
  while (Clock::now() < *signalled_at_ + kLongestHoldForAnswer) {
    if (const std::optional<std::string> output = query->await(kQuickAnswer))
      return parse_status(*output);
    signals_.prolong_hold();
    static_cast<void>(board_.raise(Noticeboard::kAskingSlurm));
    report();
    if (!query->exit_code()) continue;
    std::this_thread::sleep_for(kQuickAnswer);
    query.emplace(status_query(orders_.job));
  }
  return std::nullopt;
}

// Slurm kills the script before it signals the tasks. So a later round shows that no save is due.
bool NodeTask::has_supervisor_outlived_signal() {
  const Clock::time_point began = signals_.hold_began();
  const std::filesystem::file_time_type touched = board_.roster_touched();
  if (roster_in_hold_.first != began) roster_in_hold_ = {began, touched};
  return touched != roster_in_hold_.second;
}

// It may have had the same signal, and be busy. The hold then lasts as long as one in doubt can.
bool NodeTask::may_script_yet_save() const {
  return node_ == orders_.batch_node && orders_.on_hosts.saves_on_sigterm() &&
         !board_.is_raised(Noticeboard::kScriptEnded);
}

void NodeTask::confirm_hold() {
  for (const Child& child : children_) {
    if (!child.ending.is_member && confirmed_.insert(child.ending.number).second)
      std::ignore = board_.raise(Noticeboard::held_flag(child.ending.number));
  }
}

// Their ranks are the store. Hosts that have been replaced do not count.
bool NodeTask::are_most_hosts_ending() const {
  if (!roster_ || !is_lead()) return false;
  const size_t most = roster_->slots.size() / 2 + 1;
  size_t ending = 0;
  size_t others = 0;
  for (const Slot& slot : roster_->slots) {
    ++(slot.is_lost || board_.is_raised(Noticeboard::ending_flag(slot.node)) ? ending : others);
    if (ending == most || others == most) break;
  }
  return ending == most;
}

// A SIGTERM that ends no job by itself still ends its store, if most ranks die of it.
void NodeTask::save_if_most_ranks_end() {
  const bool has_controller = scheduler_->has_controller();
  if (has_controller) {  // Otherwise each host that gets one ends, and its agent has said so.
    if (!is_lead() || !is_held(core::name_of_doomed_rank(signals_.hold_key()))) return;
    if (!std::exchange(is_doomed_, true))
      std::ignore = board_.raise(Noticeboard::ending_flag(node_));
  }
  if (are_most_hosts_ending() &&
      board_.raise(has_controller ? Noticeboard::kSaving : Noticeboard::kCancelled)) {
    board_.announce("most ranks are ending on SIGTERM, so the job is saved and ended");
  }
}

// Returns whether the hold must go on. A node that is lost may be cut off from the store.
bool NodeTask::follow_final_save() {
  if (!scheduler_->has_controller()) confirm_hold();
  const bool may_save =
      is_lead() && roster_ && std::ranges::any_of(roster_->slots, [&](auto& slot) {
        return slot.node == node_ && !slot.is_lost;
      });
  // If handlers could end their ranks, to give them time would risk the whole store.
  const FinalSave::Handlers handlers =
      signals_.guards_ranks() ? std::optional(signals_.hold_began()) : std::nullopt;
  if (final_save_.follow(may_save ? &*roster_ : nullptr, handlers)) return true;
  if (requeue_ && !requeue_->exit_code()) return true;
  if (requeue_ && requeue_->exit_code() != 0)
    board_.announce("Slurm did not requeue the job: " + requeue_->output());
  return false;
}

// Whether the hold can end, as nobody has asked for a save.
bool NodeTask::look_for_save(bool is_holding, bool are_flags_due) {
  const bool has_controller = scheduler_->has_controller();
  const bool has_outlived = is_holding && has_supervisor_outlived_signal();
  // Read first, as it is lowered only after kSaving has been raised.
  const bool is_asking = is_holding &&
                         Clock::now() < signals_.hold_began() + kLongestHoldForAnswer &&
                         board_.is_raised(Noticeboard::kAskingSlurm);
  if (is_holding) save_if_most_ranks_end();
  is_save_due_ =
      board_.is_raised(has_controller ? Noticeboard::kSaving : Noticeboard::kCancelled) ||
      board_.is_raised(Noticeboard::kSaveEnded);
  is_terminated_ = is_terminated_ || is_save_due_ || board_.is_raised(Noticeboard::kScriptEnded);
  if (is_save_due_ || !are_flags_due) return false;
  return has_controller ? !is_asking && has_outlived : !may_script_yet_save();
}

// A hold ends only by what a look finds, however slow the file system or rare the looks. Each flag
// that it reads may take a second, which the save would lack.
void NodeTask::look_for_end() {
  const bool is_holding = signals_.is_holding();
  const bool is_in_doubt =
      !is_terminated_ && signalled_at_ && Clock::now() < *signalled_at_ + kObeysSignalWithin;
  const Clock::time_point now = Clock::now();
  if ((!is_in_doubt && !is_holding) || now < next_look_for_end_) return;
  // Until it has taken the signal, the ranks may not be guarded yet.
  if (!signalled_at_ && roster_) return;
  const Clock::time_point flags_due = signals_.hold_began() + kTimeToRaiseFlag;
  next_look_for_end_ = now + orders_.period / (is_holding ? kLooksInHold : 1);
  if (now < flags_due) next_look_for_end_ = std::min(next_look_for_end_, flags_due);
  const bool needs_no_save = !is_save_due_ && look_for_save(is_holding, now >= flags_due);
  if (!is_holding) return;
  if (is_save_due_) signals_.prolong_hold();
  const bool is_over = roster_ && roster_->exit_code;
  if (is_over || needs_no_save || (is_save_due_ && !follow_final_save())) signals_.end_hold();
}

// Slurm never hears the exit of a script whose node stays cut off. Returns false if the job ends
// after all, or is in the hands of a later `launch`.
bool NodeTask::await_loss_of_batch_node() {
  children_.clear();
  for (core::Duration pause = 2s;; pause = std::min<core::Duration>(2 * pause, 60s)) {
    const std::optional<JobStatus> status = ask_slurm();
    if (status && status->state != "RUNNING") return false;
    if (status && std::ranges::count(status->nodes, orders_.batch_node) == 0) {
      const std::optional<uint32_t> last = ask_last_launch_step(orders_.job);
      if (last) return *last <= place_.step;
    }
    for (const auto next = Clock::now() + pause; Clock::now() < next && !signals_.take_sigterm();) {
      std::this_thread::sleep_for(kTaskTick);
    }
  }
}

// The ranks have ended before any node had to take over from it.
bool NodeTask::stays_for_cut_off_script() {
  return is_lead() && roster_ && roster_->exit_code && roster_->term == 0 &&
         !roster_->cut_off.empty() && roster_->cut_off != node_ && board_.claim_term(1);
}

// If the script is alive after all, it sees the end too, and its exit ends this task.
void NodeTask::end_job() {
  if (!scheduler_->has_controller()) {
    board_.announce(fmt::format("all ranks have ended, with exit code {}", *roster_->exit_code));
    return;
  }
  const auto deadline = Clock::now() + 2 * kRoundsToJudge * orders_.period;
  while (Clock::now() < deadline && !board_.is_raised(Noticeboard::kScriptEnded)) {
    std::this_thread::sleep_for(kTaskTick);
  }
  // If Slurm is ending the job already, it may be to requeue it.
  take_sigterm();
  if (is_terminated_) return;
  if (board_.is_raised(Noticeboard::kScriptEnded)) {
    if (roster_->cut_off.empty() || !await_loss_of_batch_node()) return;
  } else if (signalled_at_ && ask_slurm().value_or(JobStatus{}).state != "RUNNING") {
    return;
  }
  const std::string news =
      fmt::format("all ranks have ended, with exit code {}{}", *roster_->exit_code,
                  orders_.is_script ? "" : ", but the rest of the script may not have run");
  const bool has_work_left = !orders_.is_script && *roster_->exit_code == 0;
  if (has_work_left) note_success(orders_.stage_file);
  if (has_work_left && orders_.requeues && orders_.restart_count < kMostRequeues &&
      requeue(board_, orders_, news)) {
    return;
  }
  board_.announce(news + "; cancelling the job, as its script is lost");
  Errand(slurm_command({"scancel", ask_name_to_cancel(orders_.job)})).await();
}

}  // namespace holdfast::tools
