#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>

#include "client/config/launch_variables.h"
#include "client/config/storers.h"
#include "command/batch/node_task.h"

namespace holdfast::tools {
namespace {

constexpr int kCannotRun = 127;
constexpr uint32_t kRoundsToEndStranded = 10;  // Reached only if a node is lost meanwhile.

}  // namespace

std::vector<pid_t> NodeTask::running_ranks() const {
  std::vector<pid_t> ids;
  for (const Child& child : children_) {
    if (child.process && !child.ending.is_member) ids.push_back(child.process->id());
  }
  return ids;
}

void NodeTask::take_slot() {
  const auto slot = std::ranges::find(roster_->slots, node_, &Slot::node);
  if (slot == roster_->slots.end()) return;
  has_slot_ = true;
  moves_ = slot->moves;
  nodes_ranks_ = slot->ranks;
  // The lead also runs the ranks of tasks that were killed while they waited for a slot.
  std::set<uint32_t> seats{seat_};
  for (const uint32_t seat : seen_seats_) {
    if (!has_task(seat)) seats.insert(seat);
  }
  evicted_.reset();
  waiting_.reset();
  for (uint32_t place = 0; place < slot->ranks.size(); ++place) {
    if (!seats.contains(place % tasks_)) continue;
    const uint32_t rank = slot->ranks[place];
    adopted_.insert({false, rank, slot->moves});
    Child child{{false, rank, slot->moves}, nullptr, slot->moves};
    if (std::ranges::count(slot->done, rank) > 0) {
      ended_.push_back(std::move(child));
    } else {
      start(children_.emplace_back(std::move(child)));
    }
  }
}

void NodeTask::give_slot_up() {
  has_slot_ = false;
  children_.clear();
  ended_.clear();
  stand_ins_.clear();
}

// A member's srun runs on the first of its nodes, so that it shares their fate and no other's.
// To kill a member, it runs once more, and only ends what is left of the last attempt.
void NodeTask::follow_members() {
  for (uint32_t member = 0; member < roster_->members.size(); ++member) {
    const MemberRun& run = roster_->members[member];
    const bool has_work = run.must_be_killed || (!run.exit_code && !run.has_moved);
    const bool is_wanted = has_work && roster_->head_of(member) == node_;
    const Ending wanted =
        run.must_be_killed ? killer_of(member, run.attempt) : Ending{true, member, run.attempt};
    std::erase_if(children_, [&](const Child& child) {
      return child.ending.is_member && child.ending.number == member &&
             (!is_wanted || child.ending != wanted);
    });
    if (is_wanted && std::exchange(last_member_, wanted) != wanted) {
      start(children_.emplace_back(Child{wanted}));
    }
  }
}

void NodeTask::end_outdated_members() {
  uint64_t changes = 0;
  for (const MemberRun& run : roster_->members)
    changes += 2 * run.attempt + (run.is_given_up() ? 1 : 0);
  if (std::exchange(member_changes_, changes) != changes) {
    scheduler_->end_outdated_processes(board_, *roster_);
  }
}

Launch NodeTask::launch_of(const Child& child) const {
  const std::string number = std::to_string(child.ending.number);
  if (child.ending.is_member) {
    return {{own_program(), "launch", "--board", board_.path(), "--member", number}};
  }
  const std::string size = std::to_string(roster_->size());
  Launch launch{.command = orders_.members > 0 ? std::vector<std::string>{own_program(), "serve"}
                                               : orders_.command,
                .environment = {{"HOLDFAST_RANK", number},
                                {"HOLDFAST_SIZE", size},
                                {core::kRanksPerNodeVariable,
                                 std::to_string(roster_->slots.front().ranks.size())},
                                {"HOLDFAST_RESTARTS", std::to_string(child.restarts)},
                                {core::kLaunchTaskVariable, std::to_string(getpid())},
                                {core::kLaunchParentVariable, std::to_string(getppid())},
                                {core::kLaunchHoldVariable, signals_.hold_key()},
                                {core::kLaunchInboxVariable, inbox_}},
                // Of a member that submitted the job.
                .hidden = {"HOLDFAST_MEMBER=", "HOLDFAST_MEMBERS=", "HOLDFAST_LIFE=",
                           "HOLDFAST_PROGRAM=", "HOLDFAST_FAILURES="},
                .group = signals_.group()};
  launch.environment.merge(
      scheduler_->variables_of(child.ending.number, nodes_ranks_, roster_->size()));
  return launch;
}

// Output goes to a file, as it would block on its way to a batch node that has gone silent.
Descriptor NodeTask::output_of(const Child& child) const {
  const std::filesystem::path path = output_path(board_.job_directory(), child.ending);
  return Descriptor(open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0666));
}

void NodeTask::start(Child& child) {
  const Descriptor output = output_of(child);
  const Descriptor input(open(orders_.input.c_str(), O_RDONLY | O_CLOEXEC));
  if (input.get() < 0 && !orders_.input.empty()) {
    board_.announce(fmt::format("{} {} gets no standard input, as this node cannot read {:?}",
                                child.ending.is_member ? "member" : "rank", child.ending.number,
                                orders_.input));
  }
  if (input.get() >= 0) lseek(input.get(), static_cast<off_t>(orders_.input_offset), SEEK_SET);
  Launch launch = launch_of(child);
  launch.cores = cores_of_ranks_;
  launch.input = input.get();
  launch.output = output.get();
  try {
    child.process = std::make_unique<Process>(launch);
  } catch (const std::system_error& error) {
    child.process.reset();
    board_.announce(error.what());
  }
}

// A handler of SIGTERM on any of a member's hosts may end all of it, and quicker than a task hears.
bool NodeTask::is_host_ending(Ending process) const {
  if (is_terminated_ || signals_.is_holding()) return true;
  return process.is_member &&
         std::ranges::any_of(roster_->slots_of(process.number), [&](const Slot& slot) {
           return board_.is_raised(Noticeboard::ending_flag(slot.node));
         });
}

void NodeTask::post_end(Ending ending, int code) {
  // A supervisor that runs on would take that for the end of the work. It finds the host lost.
  if (!scheduler_->has_controller() && is_host_ending(ending)) return;
  if (code == 0 && !is_terminated_ && !ending.is_member) {
    board_.post_success(ending, own_.inbox().stores());
  } else if (!is_terminated_ || !ending.is_member) {
    board_.post(ending, code);
  }
}

void NodeTask::reap() {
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
      post_end(child->ending, *code);
      if (!child->ending.is_member) {
        highest_code_ = std::max<uint32_t>(highest_code_, *code);
        ended_.push_back(std::move(*child));
      }
      child = children_.erase(child);
    }
  }
}

void NodeTask::restart(Child& child, int code) {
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
void NodeTask::end_latecomers() {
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

void NodeTask::end_stranded() {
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

bool NodeTask::deserves_respawn(Child& child, int code) {
  take_sigterm();
  return (orders_.respawns || orders_.members > 0) && !child.ending.is_member && !is_terminated_ &&
         code != 0 && !obeys_sigterm(code) && notes_.may_restart(child.ending.number) &&
         !has_moved() && child.budget.spend(code, notes_.is_held_up(child.ending.number));
}

bool NodeTask::has_moved() const {
  const std::optional<Roster> now = board_.roster();
  return std::ranges::count((now ? now : roster_)->slots, node_, &Slot::node) == 0;
}

}  // namespace holdfast::tools
