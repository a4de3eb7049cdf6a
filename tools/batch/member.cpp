#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include "tools/batch/noticeboard.h"
#include "tools/batch/slurm.h"
#include "tools/batch/task.h"

namespace holdfast::tools {
namespace {

// Their tasks hang in MPI, and their srun may have gone with its node.
void cancel_steps_named(const std::string& name, const Orders& orders) {
  const std::optional<std::string> steps =
      Errand({{"squeue", "--steps", "--noheader", "--jobs=" + orders.job, "--format=%j|%i"}})
          .await();
  for (const auto line : absl::StrSplit(steps.value_or(""), '\n')) {
    const std::vector<std::string> fields = absl::StrSplit(line, '|');
    if (fields.size() == 2 && fields[0] == name) {
      Errand({{"scancel", "--signal=KILL", fields[1]}}).await();
    }
  }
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
  const uint32_t attempt = roster->members[member].attempt;
  if (attempt > 0) cancel_steps_named(name, *orders);

  const size_t width = roster->slots_per_member();
  std::vector<std::string> nodes;
  for (size_t seat = 0; seat < width; ++seat) {
    nodes.push_back(roster->slots[member * width + seat].node);
  }
  std::vector<std::string> words{
      "--job-name=" + name,
      "--kill-on-bad-exit=1",
      "--wait=0",  // A site may end a step soon after its first task has finished.
      fmt::format("--nodes={}", width),
      fmt::format("--nodelist={}", fmt::join(nodes, ",")),
      fmt::format("--ntasks={}", width * orders->member_tasks_per_node),
      fmt::format("--ntasks-per-node={}", orders->member_tasks_per_node)};
  words.insert(words.end(), orders->command.begin(), orders->command.end());
  Launch launch = step_launch(*orders, words);
  launch.environment["HOLDFAST_MEMBER"] = std::to_string(member);
  launch.environment["HOLDFAST_MEMBERS"] = std::to_string(roster->members.size());
  launch.environment["HOLDFAST_RESTARTS"] = std::to_string(attempt);
  return shell_code_of(Process(launch).wait());
}

}  // namespace holdfast::tools
