#include "cli/command.h"
#include "tools/batch/script.h"
#include "tools/batch/task.h"
#include "tools/system/interrupts.h"
#include "tools/system/say.h"

namespace holdfast::cli::launch_command {
namespace {

struct Arguments {
  tools::Orders orders;
  double lost_after = 30;
  double save_before = 300;
  std::string board;
  std::optional<uint32_t> member;
};

core::Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<core::Duration>(std::chrono::duration<double>(seconds));
}

int launch(const Arguments& arguments) {
  tools::block_warning_signals();
  tools::outlive_failed_output();
  if (arguments.member) return tools::run_member(arguments.board, *arguments.member);
  if (!arguments.board.empty()) return tools::run_task(arguments.board);
  tools::Orders orders = arguments.orders;
  if (orders.command.empty()) {
    throw std::invalid_argument("name the program to run, after --; see `holdfast launch --help`");
  }
  orders.lost_after = from_seconds(arguments.lost_after);
  orders.save_before = from_seconds(arguments.save_before);
  return tools::run_script(std::move(orders));
}

void declare(CLI::App& app, Arguments& given) {
  const CLI::Range count(0, 1'000'000);
  const CLI::Validator seconds = seconds_between(1, 1e6);
  app.add_option("--spares", given.orders.spares, "Nodes to keep idle until others are lost")
      ->check(count);
  app.add_option("--members", given.orders.members,
                 "Run the program as so many MPI jobs, beside a rank on each node that only stores")
      ->check(count);
  app.add_flag("--respawn", given.orders.respawns, "Restart a rank that fails, on its own node");
  app.add_flag(
      "--requeue", given.orders.requeues,
      "Save and requeue the job near its time limit, or when it cannot go on without a spare. "
      "After any requeue it resumes from its newest snapshot, even if that lacks the last writes");
  app.add_option("--stage", given.orders.stage,
                 "A name by which to know this launch of the script again after a requeue");
  app.add_option("--lost-after", given.lost_after, "Seconds after which a silent node is replaced")
      ->check(seconds)
      ->capture_default_str();
  app.add_option("--save-before", given.save_before,
                 "Seconds before the time limit at which to save; at most a quarter of the limit")
      ->check(seconds)
      ->capture_default_str();
  // Without `--`, the first word that is no option begins the program.
  app.add_option("program", given.orders.command, "What each rank or member runs, after --");
  app.positionals_at_end();
  // For the processes that this command starts on the nodes.
  app.add_option("--board", given.board)->group("");
  app.add_option("--member", given.member)->group("");
}

const Command kLaunch("launch", "Run a job under Slurm, through lost nodes and requeues", declare,
                      launch);

}  // namespace
}  // namespace holdfast::cli::launch_command
