#include "command/batch/task.h"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "base/checksum.h"
#include "client/config/launcher.h"
#include "client/config/site.h"
#include "command/batch/node_task.h"
#include "command/batch/slurm.h"
#include "command/launcher/spare_cores.h"
#include "node/guest/attach.h"

namespace holdfast::tools {
namespace {

using namespace std::chrono_literals;

constexpr const char* kWaiting = "/waiting";
constexpr const char* kEvicted = "/evicted";
// A batch node that reboots needs a stand-in before it is back; see Supervisor.
constexpr uint32_t kRoundsToTakeOver = 4;
constexpr uint32_t kRoundsToSucceed = 30;

std::string find_site_problem() {
  try {
    const core::Environment environment = core::process_environment;
    core::read_site({}, core::Sources(environment), nullptr);
    return {};
  } catch (const std::invalid_argument& error) {
    return error.what();
  }
}

}  // namespace

NodeTask::NodeTask(SignalRelay& signals, Noticeboard board, Orders orders)
    : signals_(signals), board_(std::move(board)), orders_(std::move(orders)) {
  try {
    cores_of_ranks_ = move_to_spare_cores();
    if (!cores_of_ranks_.empty() && orders_.members == 0 &&
        cores_of_ranks_.without(core::Cores::of_this_thread()).empty()) {
      board_.announce(fmt::format(
          "Slurm has bound a rank to core {}, which HOLDFAST_CORES calls spare, so it will run "
          "slowly; ask for whole nodes with fewer tasks, or name other cores",
          cores_of_ranks_.text()));
    }
  } catch (const std::invalid_argument&) {  // NOLINT(bugprone-empty-catch): `open` reports it.
  }
  if (is_lead()) waiting_.emplace(name_of(0) + kWaiting);
  if (is_lead() && orders_.spares > 0) site_problem_ = find_site_problem();
  if (is_lead() && (orders_.respawns || orders_.members > 0)) {
    as_respawner_.emplace(core::LauncherMarks(board_.job_directory()).respawner_name());
  }
}

int NodeTask::run() {
  for (Clock::time_point next_round; !is_over(); std::this_thread::sleep_for(kTaskTick)) {
    try {
      own_.inbox().take_mail();
      pulses_.take_mail();
      take_sigterm();
      look_for_end();
      succeed_lead();
      if (is_lead()) report();
      if (Clock::now() >= next_round && wants_roster()) {
        next_round = Clock::now() + time_to_next_round();
        run_round();
      }
      if (has_slot_ && is_held(name_of(0) + kEvicted)) give_slot_up();
      stand_ins_.tend();
      reap();
      signals_.follow(running_ranks());
      end_latecomers();
    } catch (const std::exception& error) {
      // The file system may recover, and the ranks must not die of it.
      if (std::exchange(last_error_, error.what()) != error.what()) board_.announce(error.what());
    }
  }
  if (!is_terminated_ && (supervisor_ || stays_for_cut_off_script())) end_job();
  return static_cast<int>(highest_code_);
}

bool NodeTask::is_lead() const { return seat_ == 0 || as_successor_; }

bool NodeTask::is_over() const {
  // A rank may have outlived its wrapper, and the end of this task would kill it.
  if (signals_.is_holding()) return false;
  if (roster_ && roster_->exit_code) return true;
  return children_.empty() && (is_terminated_ || has_lead_ended_);
}

std::string NodeTask::name_of(uint32_t seat) const {
  return fmt::format("holdfast-launch/{:x}/{}", core::hash_of(board_.path().native() + node_),
                     seat);
}

bool NodeTask::is_held(const std::string& name) const {
  return watches_.try_emplace(name, name).first->second.exists();
}

// Only the lead polls the file system. The others of its node read once it has a slot, or is
// gone.
bool NodeTask::wants_roster() const {
  return is_lead() || (!has_slot_ && !is_held(name_of(0) + kWaiting));
}

// Ranks that start together open the store sooner, and more so if rank 0 is first.
core::Duration NodeTask::time_to_next_round() const {
  if (roster_) return orders_.period;
  return is_lead() && place_.is_on_first_node ? kTaskTick : orders_.period / 4;
}

// A lead that is gone before the launch is over was killed. The task that gets its name leads, or
// the node would pass for lost, and its exit codes would not count.
void NodeTask::succeed_lead() {
  if (is_lead() || !has_slot_ || is_terminated_ || has_lead_ended_ || is_held(name_of(0))) return;
  const std::optional<Roster> roster = board_.roster();
  has_lead_ended_ = !roster || roster->exit_code;
  if (has_lead_ended_) return;
  if (!as_successor_.emplace(name_of(0)).is_held()) return as_successor_.reset();
  for (uint32_t seat = 0; seat < tasks_; ++seat) seen_seats_.insert(seat);
}

// For the lead, which may hold the first seat's name itself.
bool NodeTask::has_task(uint32_t seat) const {
  return seat == seat_ || (seat != 0 && is_held(name_of(seat)));
}

// A task that is killed takes its ranks with it, and cannot say so. None ends before the lead.
void NodeTask::watch_other_tasks() {
  const auto slot = std::ranges::find(roster_->slots, node_, &Slot::node);
  for (uint32_t seat = 0; seat < tasks_; ++seat) {
    if (has_task(seat)) {
      seen_seats_.insert(seat);
    } else if (seen_seats_.contains(seat) && has_slot_ && slot != roster_->slots.end()) {
      for (uint32_t place = seat; place < slot->ranks.size(); place += tasks_) {
        adopt({false, slot->ranks[place], slot->moves});
      }
    }
  }
}

// A killed task's rank counts as one of the lead's that has ended, so the store can resume.
void NodeTask::adopt(Ending rank) {
  if (adopted_.contains(rank)) return;
  // The code of a stranded rank has been withdrawn, as it is to run again.
  if (!notes_.is_stranded(rank.number)) board_.post(rank, 128 + SIGKILL);
  ended_.push_back({rank, nullptr, rank.run});
  adopted_.insert(rank);
}

void NodeTask::report() {
  if (Clock::now() < next_report_) return;
  next_report_ = Clock::now() + orders_.period / 2;
  // Before the first report, and so before any member starts.
  if (orders_.members > 0) pulses_.listen(orders_.turn);
  board_.post(node_,
              {place_.tasks, ++beat_, place_.step, is_cut_off_, pulses_.signs(), site_problem_});
}

// Ranks that have moved here are down until their program opens the store, which may take long.
// So only this node can tell whether they could.
void NodeTask::probe_store() {
  if (probe_.valid()) {
    if (probe_.wait_for(0s) != std::future_status::ready) return;
    is_cut_off_ = !probe_.get();
  }
  const auto slot = std::ranges::find(roster_->slots, node_, &Slot::node);
  if (slot == roster_->slots.end() || slot->moves == 0 || notes_.has_opened(slot->resident())) {
    is_cut_off_ = false;
  } else {
    probe_ = std::async(std::launch::async, core::job_answers, board_.job_directory().native());
  }
}

void NodeTask::run_round() {
  if (supervisor_ && !is_terminated_ && !supervisor_->run_round()) supervisor_.reset();
  std::optional<Roster> roster = board_.roster();
  if (!roster) return;
  const auto touched = board_.roster_touched();
  const bool is_stale = std::exchange(roster_touched_, touched) == touched && roster_ &&
                        roster_->round == roster->round && roster_->term == roster->term;
  stale_rounds_ = is_stale ? stale_rounds_ + 1 : 0;
  roster_ = std::move(roster);
  // Ranks that started after their host's SIGTERM would be neither held nor ended.
  if (!scheduler_->has_controller()) take_sigterm();
  if (roster_->exit_code || is_terminated_) return;
  if (!has_slot_) take_slot();
  if (!is_lead()) return;
  const auto slot = std::ranges::find(roster_->slots, node_, &Slot::node);
  const bool has_new_slot = slot != roster_->slots.end() && slot->moves != moves_;
  if (has_slot_ && (has_new_slot || std::ranges::count(roster_->evicted, node_) > 0)) {
    waiting_.emplace(name_of(0) + kWaiting);
    evicted_.emplace(name_of(0) + kEvicted);
    give_slot_up();
  }
  if (!roster_->has_stranded_ranks) stranded_.reset();
  if (roster_->has_stranded_ranks && !stranded_) stranded_.emplace(name_of(0) + kStrandedFolder);
  watch_other_tasks();
  probe_store();
  end_outdated_members();
  if (!roster_->members.empty() && roster_->launch != 0) follow_members();
  // Each further wait allows for a successor that claimed its term and then failed too.
  const uint32_t term =
      roster_->term + (stale_rounds_ + kRoundsToSucceed - kRoundsToTakeOver) / kRoundsToSucceed;
  // A node that was cut off is the last to try.
  const uint32_t least = roster_->term + (roster_->cut_off == node_ ? 2 : 1);
  // In a hold, its rounds would tell the other tasks that the script still runs. A script that has
  // cancelled the job is silent while it saves it.
  if (!supervisor_ && term >= least && !signals_.is_holding() &&
      !board_.is_raised(Noticeboard::kCancelled) && board_.claim_term(term)) {
    // The terms that it skips are closed too, so that their supervisors stand down.
    for (uint32_t skipped = roster_->term + 1; skipped < term; ++skipped) {
      static_cast<void>(board_.claim_term(skipped));
    }
    board_.announce("the supervisor is silent, so this node takes over");
    Roster own = *roster_;
    own.term = term;
    supervisor_.emplace(board_, orders_, own, own_);
    board_.post(own);
  }
}

int run_task(const std::filesystem::path& board_path) {
  SignalRelay signals;
  const Noticeboard board(board_path);
  std::optional<Orders> orders = board.orders();
  if (!orders) {
    throw std::runtime_error(fmt::format(
        "node {} cannot read {:?}; submit the job from a directory that all nodes share, or set "
        "HOLDFAST_DIR to one",
        own_slurm_node(), board_path.native()));
  }
  return NodeTask(signals, board, std::move(*orders)).run();
}

}  // namespace holdfast::tools
