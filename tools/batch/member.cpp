#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "config/launch_variables.h"
#include "directory/launcher_marks.h"
#include "tools/batch/noticeboard.h"
#include "tools/batch/slurm.h"
#include "tools/batch/task.h"

namespace holdfast::tools {
namespace {

// Their tasks hang in MPI, and their srun may have gone with its node.
void cancel_steps_named(const std::string& name, const Orders& orders) {
  const std::optional<std::string> steps =
      Errand(slurm_command(
                 {"squeue", "--steps", "--noheader", "--jobs=" + orders.job, "--format=%j|%i"}))
          .await();
  for (const auto line : absl::StrSplit(steps.value_or(""), '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, '|');
    if (fields.size() == 2 && fields[0] == name) {
      Errand(slurm_command({"scancel", "--signal=KILL", fields[1]})).await();
    }
  }
}

std::string for_shell(const std::string& word) {
  return fmt::format("'{}'", absl::StrReplaceAll(word, {{"'", "'\\''"}}));
}

// Two things must not pass through srun. It takes a lone colon, wherever it stands, for the start
// of another program. And as it forwards an input, a task that does not read it all stalls the
// others, or fails the step by ending. So each task opens the input itself.
std::vector<std::string> shielded_from_srun(const Orders& orders,
                                            const std::vector<std::string>& command) {
  if (orders.input.empty() && std::ranges::count(command, ":") == 0) return command;
  std::string script;
  if (!orders.input.empty()) {
    const std::string skip =
        orders.input_offset == 0
            ? ""
            : fmt::format("command -p dd bs=1 skip={} count=0 status=none; ", orders.input_offset);
    script = fmt::format(
        "if [ -r {0} ]; then exec <{0}; {1}else echo {2} >&2; fi; ", for_shell(orders.input), skip,
        for_shell(
            fmt::format("holdfast: a task gets no standard input, as its node cannot read {:?}",
                        orders.input)));
  }
  // Like srun, it looks in the working directory last.
  script += fmt::format(R"sh(exec -- "$(PATH=$PATH:. type -P -- {0} || printf %s {0})")sh",
                        for_shell(command.front()));
  for (size_t index = 1; index < command.size(); ++index) script += " " + for_shell(command[index]);
  // Other shells drop exported functions, such as `module`. This one must read no start-up file.
  if (const std::string file = core::process_environment("BASH_ENV"); !file.empty()) {
    script.insert(0, fmt::format("export BASH_ENV={}; ", for_shell(file)));
  }
  return {"/usr/bin/env", "-u", "BASH_ENV", "/bin/bash", "--norc", "-c", script};
}

// Returns whether it had to wait.
bool await_controller(const Orders& orders) {
  bool was_down = false;
  for (; !Errand(status_query(orders.job)).await(); was_down = true) {
    std::this_thread::sleep_for(std::chrono::seconds(2));
  }
  return was_down;
}

}  // namespace

int run_member(const std::filesystem::path& board_path, uint32_t member) {
  const Noticeboard board(board_path);
  const std::optional<Orders> orders = board.orders();
  const std::optional<Roster> roster = board.roster();
  if (!orders || !roster || member >= roster->members.size()) {
    throw std::runtime_error(fmt::format("{:?} has no member {}", board_path.native(), member));
  }
  const std::string name = fmt::format("member-{}", member);
  const MemberRun& run = roster->members[member];
  if (run.must_be_killed) {
    cancel_steps_named(name, *orders);
    return 0;
  }
  const uint32_t attempt = run.attempt;
  const MemberPlace place = orders->place_of(member);
  const Program& program = orders->programs[place.program];
  const uint32_t tasks =
      program.tasks_per_node > 0 ? program.tasks_per_node : orders->member_tasks_per_node;

  std::vector<std::string> nodes;
  for (const Slot& slot : roster->slots_of(member)) nodes.push_back(slot.node);
  const size_t width = nodes.size();
  std::vector<std::string> words{
      "--job-name=" + name,
      "--kill-on-bad-exit=1",
      "--wait=0",  // A site may end a step soon after its first task has finished.
      fmt::format("--nodes={}", width),
      fmt::format("--nodelist={}", fmt::join(nodes, ",")),
      fmt::format("--ntasks={}", width * tasks),
      fmt::format("--ntasks-per-node={}", tasks)};
  std::ranges::copy(shielded_from_srun(*orders, program.command), std::back_inserter(words));
  Launch launch = step_launch(*orders, words);
  launch.environment["HOLDFAST_MEMBER"] = std::to_string(place.number);
  launch.environment["HOLDFAST_MEMBERS"] = std::to_string(program.members);
  launch.environment["HOLDFAST_PROGRAM"] = std::to_string(place.program);
  launch.environment["HOLDFAST_FAILURES"] = std::to_string(run.failures);
  // Names the life of the member's checkpoints. It rises with each srun, and no two members share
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
      await_controller(*orders);
      cancel_steps_named(name, *orders);
      board.lower(flag);
    }
    launch.environment["HOLDFAST_RESTARTS"] = std::to_string(restarts);
    launch.environment[core::kLaunchLifeVariable] = fmt::format(
        "{}:{}:{}:{}", member, start.start, roster->launch, board.job_directory().native());
    launch.environment["HOLDFAST_LIFE"] = std::to_string(life += uint64_t{1} << 24);
    const int code = shell_code_of(Process(launch).wait());
    if (code == 0 || !await_controller(*orders)) return code;
    board.announce(fmt::format("Slurm answers again; restarting member {}", member));
  }
}

}  // namespace holdfast::tools
