#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "command/batch/hosts/agent.h"
#include "command/batch/hosts/presets.h"
#include "command/batch/hosts/runs.h"
#include "command/batch/script.h"
#include "command/batch/task.h"
#include "command/cli/as_typed.h"
#include "command/cli/command.h"
#include "command/system/interrupts.h"
#include "command/system/say.h"

namespace holdfast::cli::launch_command {
namespace {

struct Arguments {
  tools::Orders orders;
  tools::Program first;  // Its command goes on to the end of the line.
  double hung_after = 0;
  double lost_after = 30;
  double save_before = 300;
  tools::HostOptions hosts;
  double time_limit = 0;
  bool cancels = false;
  std::string ticket;
  std::string board;
  std::optional<uint32_t> member;
};

core::Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<core::Duration>(std::chrono::duration<double>(seconds));
}

const CLI::Range kCount(0, 1'000'000);

void declare_program(CLI::App& app, tools::Program& program) {
  const CLI::Range some(1, 1'000'000);
  CLI::Option* members =
      app.add_option(
             "--members", program.members,
             "Run the program as so many MPI jobs, beside a rank on each node that only stores")
          ->check(kCount);
  app.add_option("--nodes", program.nodes,
                 "Nodes of each member; by default they share all that are left")
      ->check(some)
      ->needs(members);
  app.add_option("--tasks-per-node", program.tasks_per_node,
                 "A member's processes on each node; by default as many as the job has")
      ->check(some)
      ->needs(members);
  // Without `--`, the first word that is no option begins the program.
  app.add_option(
      "program", program.command,
      "What each rank or member runs, after --. Add another with `: --members M PROGRAM...`");
  app.positionals_at_end();
}

// A colon that no option of a program follows is an argument.
std::vector<tools::Program> split_programs(tools::Program first) {
  const bool is_ensemble = first.members > 0;
  const auto begins_program = [=](const std::string& word, std::string_view next) {
    const std::string_view option = next.substr(0, next.find('='));
    const bool is_shape = option == "--nodes" || option == "--tasks-per-node";
    return word == ":" && (option == "--members" || (is_shape && is_ensemble));
  };
  std::vector<tools::Program> programs{std::move(first)};
  while (true) {
    std::vector<std::string>& words = programs.back().command;
    const auto colon = std::ranges::adjacent_find(words, begins_program);
    const bool is_last = colon == words.end();
    if (is_last && programs.size() == 1 && programs.back().members == 0) return {};
    if (programs.back().members == 0 || colon == words.begin()) {
      throw std::invalid_argument(fmt::format(
          "program {} of this launch needs --members of at least 1, and then its command",
          programs.size() - 1));
    }
    if (is_last) return programs;
    std::vector<std::string> rest = shielded_words({colon + 1, words.end()});
    words.erase(colon, words.end());
    CLI::App app;
    app.set_help_flag();
    declare_program(app, programs.emplace_back());
    read_as_typed(app);
    try {
      app.parse(rest);
    } catch (const CLI::ParseError& error) {
      throw std::invalid_argument(
          fmt::format("program {} of this launch: {}. After a colon, only --members, --nodes and "
                      "--tasks-per-node may precede the command",
                      programs.size() - 1, absl::StrReplaceAll(error.what(), {{kShield, ""}})));
    }
  }
}

void add_hosts(const Arguments& arguments, tools::Orders& orders) {
  tools::HostOptions options = arguments.hosts;
  options.time_limit = from_seconds(arguments.time_limit);
  if (options.via.empty() && options.remote.empty()) {
    if (orders.job.empty()) return;
    throw std::invalid_argument(
        "--job is for a launch without Slurm, so give --via pbs, flux or ssh, or --remote");
  }
  orders.on_hosts = tools::read_host_options(options, orders);
}

int launch(const Arguments& arguments) {
  tools::block_warning_signals();
  tools::outlive_failed_output();
  if (!arguments.ticket.empty())
    return tools::run_ticket(tools::read_ticket(arguments.ticket), arguments.first.command);
  if (arguments.cancels) {
    tools::cancel_job(std::filesystem::current_path(), arguments.orders.job);
    return 0;
  }
  if (arguments.member) return tools::run_member(arguments.board, *arguments.member);
  if (!arguments.board.empty()) return tools::run_task(arguments.board);
  tools::Orders orders = arguments.orders;
  orders.command = arguments.first.command;
  if (orders.command.empty()) {
    throw std::invalid_argument("name the program to run, after --; see `holdfast launch --help`");
  }
  orders.programs = split_programs(arguments.first);
  for (const tools::Program& program : orders.programs) orders.members += program.members;
  if (arguments.hung_after > 0 && orders.members == 0) {
    throw std::invalid_argument("--hung-after watches members, so it needs --members");
  }
  orders.needs_every_rank = orders.spares > 0 || orders.respawns || orders.requeues;
  orders.hung_after = from_seconds(arguments.hung_after);
  orders.lost_after = from_seconds(arguments.lost_after);
  orders.save_before = from_seconds(arguments.save_before);
  add_hosts(arguments, orders);
  return tools::run_script(std::move(orders));
}

void declare_hosts(CLI::App& app, Arguments& given) {
  const std::string group = "Without Slurm";
  tools::HostOptions& hosts = given.hosts;
  CLI::Option* job =
      app.add_option(
             "--job", given.orders.job,
             "The job's name. A later launch with it, in this directory, carries the job on")
          ->group(group);
  const auto add = [&](const char* name, auto& value, const char* meaning) {
    return app.add_option(name, value, meaning)->group(group)->needs(job);
  };
  add("--via", hosts.via, "Take the hosts, commands and time limit from this preset")
      ->check(CLI::IsMember({"pbs", "flux", "ssh"}));
  CLI::Option* list = add("--hosts", hosts.hosts, "The hosts, such as a,b or node[01-16]");
  add("--hostfile", hosts.host_file, "A file with a host on each line")->excludes(list);
  add("--per-host", hosts.per_host,
      "Ranks, or a member's processes, on each host; by default as often as it is listed")
      ->check(CLI::Range(1, 10'000));
  add("--remote", hosts.remote,
      "How to start a process on {host}. Its words follow, or stand for {command}, quoted for a "
      "shell");
  add("--mpi", hosts.mpi,
      "How to start a member on {hosts}, with {nodes}, {tasks} and {tasks_per_node}");
  add("--time-limit", given.time_limit, "Seconds from now after which the job will be killed")
      ->check(seconds_between(1, 1e8));
  add("--resubmit", hosts.resubmit, "A command that submits the job again")->needs("--requeue");
  app.add_flag("--cancel", given.cancels, "Save and end the job of that name")
      ->group(group)
      ->needs(job);
}

void declare(CLI::App& app, Arguments& given) {
  const CLI::Validator seconds = seconds_between(1, 1e6);
  app.add_option("--spares", given.orders.spares, "Nodes to keep idle until others are lost")
      ->check(kCount);
  declare_program(app, given.first);
  app.add_option(
         "--hung-after", given.hung_after,
         "Restart a member that neither makes progress nor waits in the store for so many seconds")
      ->check(seconds);
  app.add_flag("--respawn", given.orders.respawns, "Restart a rank that fails, on its own node");
  app.add_flag(
      "--requeue", given.orders.requeues,
      "Save and requeue the job near its time limit, or when it cannot go on without a spare");
  app.add_option("--stage", given.orders.stage,
                 "A name by which to know this launch of the script again after a requeue");
  app.add_option("--lost-after", given.lost_after, "Seconds after which a silent node is replaced")
      ->check(seconds)
      ->capture_default_str();
  app.add_option("--save-before", given.save_before,
                 "Seconds before the time limit at which to save; at most a quarter of the limit")
      ->check(seconds)
      ->capture_default_str();
  declare_hosts(app, given);
  // For the processes that this command starts on the nodes.
  app.add_option("--board", given.board)->group("");
  app.add_option("--ticket", given.ticket)->group("");
  app.add_option("--member", given.member)->group("");
}

const Command kLaunch("launch", "Run a job on a cluster, through lost nodes and requeues", declare,
                      launch);

}  // namespace
}  // namespace holdfast::cli::launch_command
