#include <fmt/format.h>

#include "client/config/launch_variables.h"
#include "command/batch/noticeboard.h"
#include "command/batch/scheduler.h"
#include "command/batch/task.h"
#include "node/directory/launcher_marks.h"

namespace holdfast::tools {

int run_member(const std::filesystem::path& board_path, uint32_t member) {
  const Noticeboard board(board_path);
  const std::optional<Orders> orders = board.orders();
  const std::optional<Roster> roster = board.roster();
  if (!orders || !roster || member >= roster->members.size()) {
    throw std::runtime_error(fmt::format("{:?} has no member {}", board_path.native(), member));
  }
  const std::unique_ptr<Scheduler> scheduler = scheduler_for(*orders);
  const MemberRun& run = roster->members[member];
  if (run.must_be_killed) {
    scheduler->end_earlier_steps(board, member);
    return 0;
  }
  const uint32_t attempt = run.attempt;
  const MemberPlace place = orders->place_of(member);
  const Program& program = orders->programs[place.program];
  uint32_t tasks =
      program.tasks_per_node > 0 ? program.tasks_per_node : orders->member_tasks_per_node;
  if (!orders->is_under_slurm()) tasks = orders->on_hosts.member_tasks.at(member);

  MemberStep step{member, attempt, program.command, {}, tasks};
  for (const Slot& slot : roster->slots_of(member)) step.nodes.push_back(slot.node);
  step.variables["HOLDFAST_MEMBER"] = std::to_string(place.number);
  step.variables["HOLDFAST_MEMBERS"] = std::to_string(program.members);
  step.variables["HOLDFAST_PROGRAM"] = std::to_string(place.program);
  step.variables["HOLDFAST_FAILURES"] = std::to_string(run.failures);
  // Names the life of the member's checkpoints. It rises with each start, and no two members share
  // one.
  uint64_t life = (uint64_t{attempt} << (kBitsOfStart + 24)) + member;
  // No step starts while Slurm's controller is down, which is no failure of the member's.
  for (uint32_t restarts = attempt;; restarts = std::max(attempt, 1U)) {
    const core::GuestLife start{member, life >> 24};
    if (restarts > 0) {
      core::LauncherMarks(board.job_directory()).mark_restarted(roster->launch, start);
      // This can take Slurm long after a node's loss, which is no hang of the member's.
      const std::string flag = Noticeboard::clearing_flag(member, attempt);
      std::ignore = board.raise(flag);
      std::ignore = scheduler->await_controller();
      scheduler->end_earlier_steps(board, member);
      board.lower(flag);
    }
    step.variables["HOLDFAST_RESTARTS"] = std::to_string(restarts);
    step.variables[core::kLaunchLifeVariable] = fmt::format(
        "{}:{}:{}:{}", member, start.start, roster->launch, board.job_directory().native());
    step.variables["HOLDFAST_LIFE"] = std::to_string(life += uint64_t{1} << 24);
    const int code = scheduler->run_step(board, step);
    if (code == 0 || !scheduler->await_controller()) return code;
    board.announce(
        fmt::format("{} answers again; restarting member {}", scheduler->name(), member));
  }
}

}  // namespace holdfast::tools
