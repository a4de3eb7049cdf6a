#include "tools/batch/task.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <thread>

#include "base/checksum.h"
#include "config/launch_variables.h"
#include "config/launcher.h"
#include "guest/attach.h"
#include "runtime/presence.h"
#include "tools/batch/earlier_runs.h"
#include "tools/batch/signal_relay.h"
#include "tools/batch/supervisor.h"
#include "tools/launcher/job_notes.h"
#include "tools/launcher/respawn.h"
#include "tools/launcher/stand_ins.h"

namespace holdfast::tools {
namespace {

using namespace std::chrono_literals;
using core::Presence;

constexpr core::Duration kTaskTick = 100ms;
constexpr const char* kWaiting = "/waiting";
constexpr const char* kEvicted = "/evicted";
constexpr const char* kStrandedFolder = "/stranded";
constexpr int kCannotRun = 127;
// A batch node that reboots needs a stand-in before it is back; see Supervisor.
constexpr uint32_t kRoundsToTakeOver = 4;
constexpr uint32_t kRoundsToSucceed = 30;
constexpr uint32_t kRoundsToEndStranded = 10;  // Reached only if a node is lost meanwhile.
constexpr uint32_t kLooksInHold = 10;          // In each period, while the ranks' SIGTERM is held.
// A rank that ends so soon after a SIGTERM has done as it was told, and is not restarted.
constexpr core::Duration kObeysSignalWithin = 300s;

uint32_t slurm_number(const char* name) {
  return static_cast<uint32_t>(std::stoul("0" + core::process_environment(name)));
}

std::vector<uint32_t> tasks_of_node() {
  std::vector<uint32_t> tasks;
  for (const auto word : absl::StrSplit(core::process_environment("SLURM_GTIDS"), ',')) {
    tasks.push_back(static_cast<uint32_t>(std::stoul("0" + std::string(word))));
  }
  return tasks;
}

class Task {
 public:
  Task(SignalRelay& signals, Noticeboard board, Orders orders)
      : signals_(signals), board_(std::move(board)), orders_(std::move(orders)) {
    if (is_lead()) waiting_.emplace(name_of(0) + kWaiting);
    if (is_lead() && (orders_.respawns || orders_.members > 0)) {
      as_respawner_.emplace(core::LauncherMarks(board_.job_directory()).respawner_name());
    }
  }

  int run() {
    for (Clock::time_point next_round; !is_over(); std::this_thread::sleep_for(kTaskTick)) {
      try {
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
    if (supervisor_ && !is_terminated_) end_job();
    return static_cast<int>(highest_code_);
  }

 private:
  using Clock = std::chrono::steady_clock;
  struct Child {
    Ending ending;
    std::unique_ptr<Process> process;
    uint32_t restarts = 0;
    RespawnBudget budget;
    std::optional<int> restarted_for;  // An exit code, until the restart has opened the store.
    // A stranded rank waits for the others to be ended too, or it would rejoin them.
    std::optional<Clock::time_point> held_until;
  };

  [[nodiscard]] bool is_lead() const { return seat_ == 0 || as_successor_; }
  [[nodiscard]] bool is_over() const {
    // A rank may have outlived its wrapper, and the end of this task would kill it.
    if (signals_.is_holding()) return false;
    if (roster_ && roster_->exit_code) return true;
    return children_.empty() && (is_terminated_ || has_lead_ended_);
  }

  [[nodiscard]] std::vector<pid_t> running_ranks() const {
    std::vector<pid_t> ids;
    for (const Child& child : children_) {
      if (child.process && !child.ending.is_member) ids.push_back(child.process->id());
    }
    return ids;
  }

  [[nodiscard]] std::string name_of(uint32_t seat) const {
    return fmt::format("holdfast-launch/{:x}/{}", core::hash_of(board_.path().native() + node_),
                       seat);
  }

  [[nodiscard]] bool is_held(const std::string& name) const {
    return watches_.try_emplace(name, name).first->second.exists();
  }

  // Only the lead polls the file system. The others of its node read once it has a slot, or is
  // gone.
  [[nodiscard]] bool wants_roster() const {
    return is_lead() || (!has_slot_ && !is_held(name_of(0) + kWaiting));
  }

  // Ranks that start together open the store sooner, and more so if rank 0 is first.
  [[nodiscard]] core::Duration time_to_next_round() const {
    if (roster_) return orders_.period;
    return is_lead() && slurm_number("SLURM_NODEID") == 0 ? kTaskTick : orders_.period / 4;
  }

  // A lead that is gone before the launch is over was killed. The task that gets its name leads, or
  // the node would pass for lost, and its exit codes would not count.
  void succeed_lead() {
    if (is_lead() || !has_slot_ || is_terminated_ || has_lead_ended_ || is_held(name_of(0))) return;
    const std::optional<Roster> roster = board_.roster();
    has_lead_ended_ = !roster || roster->exit_code;
    if (has_lead_ended_) return;
    if (!as_successor_.emplace(name_of(0)).is_held()) return as_successor_.reset();
    for (uint32_t seat = 0; seat < tasks_; ++seat) seen_seats_.insert(seat);
  }

  // A task that is killed takes its ranks with it, and cannot say so. None ends before the lead.
  void watch_other_tasks() {
    const auto slot = std::ranges::find(roster_->slots, node_, &Slot::node);
    for (uint32_t seat = 0; seat < tasks_; ++seat) {
      if (seat == seat_ || (seat != 0 && is_held(name_of(seat)))) {
        seen_seats_.insert(seat);
      } else if (seen_seats_.contains(seat) && has_slot_ && slot != roster_->slots.end()) {
        for (uint32_t place = seat; place < slot->ranks.size(); place += tasks_) {
          adopt({false, slot->ranks[place], slot->moves});
        }
      }
    }
  }

  // A killed task's rank counts as one of the lead's that has ended, so the store can resume.
  void adopt(Ending rank) {
    if (adopted_.contains(rank)) return;
    // The code of a stranded rank has been withdrawn, as it is to run again.
    if (!notes_.is_stranded(rank.number)) board_.post(rank, 128 + SIGKILL);
    ended_.push_back({rank, nullptr, rank.run});
    adopted_.insert(rank);
  }

  void report() {
    if (Clock::now() < next_report_) return;
    next_report_ = Clock::now() + orders_.period / 2;
    board_.post(node_, {tasks_of_node(), ++beat_, slurm_number("SLURM_STEP_ID"), is_cut_off_});
  }

  // Ranks that have moved here are down until their program opens the store, which may take long.
  // So only this node can tell whether they could.
  void probe_store() {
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

  void run_round() {
    if (supervisor_ && !is_terminated_ && !supervisor_->run_round()) supervisor_.reset();
    std::optional<Roster> roster = board_.roster();
    if (!roster) return;
    const auto touched = board_.roster_touched();
    const bool is_stale = std::exchange(roster_touched_, touched) == touched && roster_ &&
                          roster_->round == roster->round && roster_->term == roster->term;
    stale_rounds_ = is_stale ? stale_rounds_ + 1 : 0;
    roster_ = std::move(roster);
    if (roster_->exit_code || is_terminated_) return;
    if (!has_slot_) take_slot();
    if (!is_lead()) return;
    // No rank would be killed with the batch node, so handlers could close the store before it is
    // saved. The leads' ranks are enough to keep it open.
    if (std::ranges::count(roster_->slots, orders_.batch_node, &Slot::node) == 0) {
      signals_.hold_from_handlers_too();
    }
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
    if (!roster_->members.empty() && roster_->launch != 0) follow_members();
    // Each further wait allows for a successor that claimed its term and then failed too.
    const uint32_t term =
        roster_->term + (stale_rounds_ + kRoundsToSucceed - kRoundsToTakeOver) / kRoundsToSucceed;
    // A node that was cut off is the last to try.
    const uint32_t least = roster_->term + (roster_->cut_off == node_ ? 2 : 1);
    if (!supervisor_ && term >= least && board_.claim_term(term)) {
      // The terms that it skips are closed too, so that their supervisors stand down.
      for (uint32_t skipped = roster_->term + 1; skipped < term; ++skipped) {
        static_cast<void>(board_.claim_term(skipped));
      }
      board_.announce("the supervisor is silent, so this node takes over");
      Roster own = *roster_;
      own.term = term;
      supervisor_.emplace(board_, orders_, own);
      board_.post(own);
    }
  }

  void take_slot() {
    const auto slot = std::ranges::find(roster_->slots, node_, &Slot::node);
    if (slot == roster_->slots.end()) return;
    has_slot_ = true;
    moves_ = slot->moves;
    nodes_ranks_ = slot->ranks;
    evicted_.reset();
    waiting_.reset();
    for (uint32_t seat = seat_; seat < slot->ranks.size(); seat += tasks_) {
      const uint32_t rank = slot->ranks[seat];
      Child child{{false, rank, slot->moves}, nullptr, slot->moves};
      if (std::ranges::count(slot->done, rank) > 0) {
        ended_.push_back(std::move(child));
      } else {
        start(children_.emplace_back(std::move(child)));
      }
    }
  }

  void give_slot_up() {
    has_slot_ = false;
    children_.clear();
    ended_.clear();
    stand_ins_.clear();
  }

  // A member's srun runs on the first of its nodes, so that it shares their fate and no other's.
  void follow_members() {
    for (uint32_t member = 0; member < roster_->members.size(); ++member) {
      const MemberRun& run = roster_->members[member];
      const bool is_wanted =
          !run.exit_code && roster_->slots[member * roster_->slots_per_member()].node == node_;
      const Ending wanted{true, member, run.attempt};
      std::erase_if(children_, [&](const Child& child) {
        return child.ending.is_member && child.ending.number == member &&
               (!is_wanted || child.ending != wanted);
      });
      if (is_wanted && std::exchange(last_member_, wanted) != wanted) {
        start(children_.emplace_back(Child{wanted}));
      }
    }
  }

  [[nodiscard]] Launch launch_of(const Child& child) const {
    const std::string number = std::to_string(child.ending.number);
    if (child.ending.is_member) {
      return {{own_program(), "launch", "--board", board_.path(), "--member", number}};
    }
    const std::string size = std::to_string(roster_->size());
    const auto place = std::ranges::find(nodes_ranks_, child.ending.number) - nodes_ranks_.begin();
    return {.command = orders_.members > 0 ? std::vector<std::string>{own_program(), "serve"}
                                           : orders_.command,
            .environment = {{"HOLDFAST_RANK", number},
                            {"HOLDFAST_SIZE", size},
                            {"HOLDFAST_RESTARTS", std::to_string(child.restarts)},
                            {core::kLaunchTaskVariable, std::to_string(getpid())},
                            {"SLURM_PROCID", number},
                            {"SLURM_LOCALID", std::to_string(place)},
                            {"SLURM_GTIDS", fmt::format("{}", fmt::join(nodes_ranks_, ","))},
                            {"SLURM_NTASKS", size},
                            {"SLURM_NPROCS", size},
                            {"SLURM_STEP_NUM_TASKS", size}},
            // Of a member that submitted the job.
            .hidden = {"HOLDFAST_MEMBER=", "HOLDFAST_MEMBERS=", "HOLDFAST_LIFE="},
            .group = signals_.group()};
  }

  // Output goes to a file, as it would block on its way to a batch node that has gone silent.
  [[nodiscard]] Descriptor output_of(const Child& child) const {
    const std::filesystem::path path = output_path(board_.job_directory(), child.ending);
    return Descriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
  }

  void start(Child& child) {
    const Descriptor output = output_of(child);
    const Descriptor input(open(orders_.input.c_str(), O_RDONLY | O_CLOEXEC));
    if (input.get() < 0 && !orders_.input.empty()) {
      board_.announce(fmt::format("{} {} gets no standard input, as this node cannot read {:?}",
                                  child.ending.is_member ? "member" : "rank", child.ending.number,
                                  orders_.input));
    }
    if (input.get() >= 0) lseek(input.get(), static_cast<off_t>(orders_.input_offset), SEEK_SET);
    Launch launch = launch_of(child);
    launch.input = input.get();
    launch.output = output.get();
    try {
      child.process = std::make_unique<Process>(launch);
    } catch (const std::system_error& error) {
      child.process.reset();
      board_.announce(error.what());
    }
  }

  void reap() {
    for (auto child = children_.begin(); child != children_.end();) {
      if (child->held_until) {
        if (Clock::now() >= *child->held_until || !notes_.has_stranded_ranks()) {
          child->held_until.reset();
          start(*child);
        }
        ++child;
        continue;
      }
      std::optional<int> code = child->process ? child->process->exit_code() : kCannotRun;
      if (code && !child->ending.is_member && !is_terminated_)
        code = stand_ins_.settle(child->ending.number, *code);
      if (!code) {
        ++child;
      } else if (deserves_respawn(*child, *code)) {
        board_.announce(
            fmt::format("rank {} ended with code {}; restarting it", child->ending.number, *code));
        restart(*child++, *code);
      } else {
        if (!is_terminated_ || !child->ending.is_member) board_.post(child->ending, *code);
        if (!child->ending.is_member) {
          highest_code_ = std::max<uint32_t>(highest_code_, *code);
          ended_.push_back(std::move(*child));
        }
        child = children_.erase(child);
      }
    }
  }

  void restart(Child& child, int code) {
    ++child.restarts;
    child.restarted_for = code;
    const bool was_stranded = notes_.is_stranded(child.ending.number);
    notes_.note_restarting(child.ending.number);
    if (was_stranded) {
      child.process.reset();
      child.held_until = Clock::now() + kRoundsToEndStranded * orders_.period;
    } else {
      start(child);
    }
  }

  // A rank that was restarted as the job closed would wait for a new job. It has done none of its
  // work, so the failure that it was restarted for stands. A server has no work of its own.
  void end_latecomers() {
    if (Clock::now() < next_look_for_latecomers_) return;
    next_look_for_latecomers_ = Clock::now() + orders_.period;
    if (is_held(name_of(0) + kStrandedFolder)) end_stranded();
    std::erase_if(children_, [&](Child& child) {
      const uint32_t rank = child.ending.number;
      if (child.restarted_for && notes_.has_opened(rank)) child.restarted_for.reset();
      if (!child.restarted_for || !notes_.came_too_late(rank)) return false;
      board_.announce(fmt::format("the job closed before rank {} could rejoin it", rank));
      board_.post(child.ending, orders_.members > 0 ? 0 : *child.restarted_for);
      return true;
    });
  }

  void end_stranded() {
    for (const Child& child : children_) {
      if (child.process && !child.ending.is_member && notes_.is_stranded(child.ending.number) &&
          !stand_ins_.take_over(child.ending.number,
                                launch_of({child.ending, nullptr, child.restarts + 1}),
                                output_of(child))) {
        child.process->signal(SIGKILL);
      }
    }
    std::erase_if(ended_, [&](Child& child) {
      if (is_terminated_ || !notes_.is_stranded(child.ending.number) || has_moved()) return false;
      restart(children_.emplace_back(std::move(child)), 0);
      return true;
    });
  }

  bool deserves_respawn(Child& child, int code) {
    take_sigterm();
    return (orders_.respawns || orders_.members > 0) && !child.ending.is_member &&
           !is_terminated_ && code != 0 && !obeys_sigterm(code) &&
           notes_.may_restart(child.ending.number) && !has_moved() &&
           child.budget.spend(code, notes_.is_held_up(child.ending.number));
  }

  // A handler may end its process in any way, but for SIGKILL.
  [[nodiscard]] bool obeys_sigterm(int code) const {
    return signalled_at_ && Clock::now() < *signalled_at_ + kObeysSignalWithin &&
           code != 128 + SIGKILL;
  }

  [[nodiscard]] bool has_moved() const {
    const std::optional<Roster> now = board_.roster();
    return std::ranges::count((now ? now : roster_)->slots, node_, &Slot::node) == 0;
  }

  // SIGTERM may be only a warning, which the ranks outlive. A few nodes ask Slurm, far apart, so
  // that one of them is there, and tell the others if the job is ending.
  void take_sigterm() {
    if (!roster_ || !signals_.take_sigterm()) return;
    signalled_at_ = Clock::now();
    if (is_terminated_ || !is_lead()) return;
    const std::vector<Slot>& slots = roster_->slots;
    if (!supervisor_ && node_ != slots.back().node && node_ != slots[slots.size() / 2].node &&
        node_ != slots[slots.size() / 4].node) {
      return;
    }
    const std::optional<JobStatus> status = ask_slurm();
    if (!status || status->state == "RUNNING") return;
    is_terminated_ = true;
    // Slurm fails a job whose script is killed with the batch node, and then signals its tasks.
    if (status->has_lost_script() && orders_.restart_count < kMostRequeues &&
        board_.raise(Noticeboard::kRequeued)) {
      signals_.prolong_hold();
      requeue_and_save(board_, orders_, *roster_, "Slurm has ended the job with its batch script");
      signals_.end_hold();
      static_cast<void>(board_.raise(Noticeboard::kSaveEnded));
    }
    static_cast<void>(board_.raise(Noticeboard::kEnding));
  }

  [[nodiscard]] std::optional<JobStatus> ask_slurm() const { return ask_status(orders_.job, 10s); }

  void look_for_end() {
    const bool is_holding = signals_.is_holding();
    const bool is_in_doubt =
        !is_terminated_ && signalled_at_ && Clock::now() < *signalled_at_ + kObeysSignalWithin;
    if ((!is_in_doubt && !is_holding) || Clock::now() < next_look_for_end_) return;
    next_look_for_end_ = Clock::now() + orders_.period / (is_holding ? kLooksInHold : 1);
    is_terminated_ = is_terminated_ || board_.is_raised(Noticeboard::kEnding) ||
                     board_.is_raised(Noticeboard::kScriptEnded);
    if (!is_holding) return;
    if (board_.is_raised(Noticeboard::kRequeued) && !board_.is_raised(Noticeboard::kSaveEnded)) {
      signals_.prolong_hold();
    } else if (is_terminated_) {
      signals_.end_hold();
    }
  }

  // Slurm never hears the exit of a script whose node stays cut off. Returns false if the job ends
  // after all, or is in the hands of a later `launch`.
  bool await_loss_of_batch_node() {
    children_.clear();
    for (core::Duration pause = 2s;; pause = std::min<core::Duration>(2 * pause, 60s)) {
      const std::optional<JobStatus> status = ask_slurm();
      if (status && status->state != "RUNNING") return false;
      if (status && std::ranges::count(status->nodes, orders_.batch_node) == 0) {
        const std::optional<uint32_t> last = ask_last_launch_step(orders_.job);
        if (last) return *last <= slurm_number("SLURM_STEP_ID");
      }
      for (const auto next = Clock::now() + pause;
           Clock::now() < next && !signals_.take_sigterm();) {
        std::this_thread::sleep_for(kTaskTick);
      }
    }
  }

  // If the script is alive after all, it sees the end too, and its exit ends this task.
  void end_job() {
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

  SignalRelay& signals_;
  const Noticeboard board_;
  const Orders orders_;
  const JobNotes notes_{board_.job_directory(), orders_.earlier_launch};
  StandIns stand_ins_{notes_, [this](std::string_view line) { board_.announce(line); }};
  const std::string node_ = own_slurm_node();
  const uint32_t seat_ = slurm_number("SLURM_LOCALID");
  const uint32_t tasks_ = tasks_of_node().size();
  const Presence presence_{name_of(seat_)};
  std::optional<Presence> as_successor_;  // The name of a lead that was killed.
  std::optional<Presence> as_respawner_;
  std::optional<Presence> waiting_;
  std::optional<Presence> evicted_;
  std::optional<Presence> stranded_;
  mutable std::map<std::string, core::PresenceWatch> watches_;
  std::vector<uint32_t> nodes_ranks_;  // Of the slot that this node took last.
  std::set<uint32_t> seen_seats_;
  std::set<Ending> adopted_;
  std::optional<Roster> roster_;
  std::optional<Supervisor> supervisor_;
  std::list<Child> children_;
  std::list<Child> ended_;  // Ranks, which run again if the store goes back to a snapshot.
  std::optional<Ending> last_member_;
  Clock::time_point next_report_;
  uint64_t beat_ = 0;
  std::future<bool> probe_;
  bool is_cut_off_ = false;  // As in NodeReport.
  uint32_t stale_rounds_ = 0;
  uint32_t highest_code_ = 0;
  Clock::time_point next_look_for_latecomers_;
  std::filesystem::file_time_type roster_touched_;
  bool has_slot_ = false;
  bool has_lead_ended_ = false;                    // With the launch.
  uint32_t moves_ = 0;                             // That the slot had made when this node took it.
  std::optional<Clock::time_point> signalled_at_;  // By SIGTERM.
  Clock::time_point next_look_for_end_;
  bool is_terminated_ = false;  // Slurm is ending the job.
  std::string last_error_;
};

}  // namespace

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
  return Task(signals, board, std::move(*orders)).run();
}

}  // namespace holdfast::tools
