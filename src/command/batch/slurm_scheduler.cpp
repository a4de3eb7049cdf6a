#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <thread>

#include "client/config/launcher.h"
#include "command/batch/slurm.h"
#include "command/system/shell_words.h"

namespace holdfast::tools {
namespace {

uint32_t slurm_number(const char* name) {
  return static_cast<uint32_t>(std::stoul("0" + core::process_environment(name)));
}

std::string step_name_of(uint32_t member) { return fmt::format("member-{}", member); }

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

class SlurmScheduler final : public Scheduler {
 public:
  explicit SlurmScheduler(Orders orders) : orders_(std::move(orders)) {}

  [[nodiscard]] std::string name() const override { return "Slurm"; }

  // Slurm's controller does not set that variable, so a job of scrontab lacks it. The script may
  // have changed its own directory since it began, so Slurm is asked.
  [[nodiscard]] std::filesystem::path submit_directory() const override {
    std::string directory = core::process_environment("SLURM_SUBMIT_DIR");
    if (directory.empty()) directory = ask_working_directory(orders_.job);
    return std::filesystem::absolute(directory);
  }

  [[nodiscard]] bool is_ending(const std::string& job) const override {
    return ask_is_completing(job);
  }

  [[nodiscard]] std::string own_node() const override { return own_slurm_node(); }

  [[nodiscard]] Seat own_seat() const override {
    Seat seat{.number = slurm_number("SLURM_LOCALID"),
              .step = slurm_number("SLURM_STEP_ID"),
              .is_on_first_node = slurm_number("SLURM_NODEID") == 0};
    for (const auto word : absl::StrSplit(core::process_environment("SLURM_GTIDS"), ',')) {
      seat.tasks.push_back(static_cast<uint32_t>(std::stoul("0" + std::string(word))));
    }
    return seat;
  }

  [[nodiscard]] Variables variables_of(uint32_t rank, const std::vector<uint32_t>& nodes_ranks,
                                       uint32_t size) const override {
    const auto place = std::ranges::find(nodes_ranks, rank) - nodes_ranks.begin();
    return {{"SLURM_PROCID", std::to_string(rank)},
            {"SLURM_LOCALID", std::to_string(place)},
            {"SLURM_GTIDS", fmt::format("{}", fmt::join(nodes_ranks, ","))},
            {"SLURM_NTASKS", std::to_string(size)},
            {"SLURM_NPROCS", std::to_string(size)},
            {"SLURM_STEP_NUM_TASKS", std::to_string(size)}};
  }

  [[nodiscard]] bool has_controller() const override { return true; }

  [[nodiscard]] Launch status_query(const std::string& /*witness*/) const override {
    return tools::status_query(orders_.job);
  }

  [[nodiscard]] std::optional<JobStatus> read_status(Errand& ended_query) const override {
    return parse_status(ended_query.output());
  }

  [[nodiscard]] std::optional<JobStatus> fixed_times() const override { return std::nullopt; }

  [[nodiscard]] std::string lack_of_status() const override {
    return "squeue does not give the job's time limit and nodes";
  }

  [[nodiscard]] Launch requeue_command(const Noticeboard& /*board*/) const override {
    return slurm_command({"scontrol", "requeue", orders_.job});
  }

  // Slurm requeues a job whose batch node reboots and stays in it, unless a step began in the last
  // 20 s.
  [[nodiscard]] std::optional<Launch> sign_of_life() const override {
    return step_launch(orders_, {"--job-name=standby", "--mpi=none", "--nodes=1", "--ntasks=1",
                                 "--ntasks-per-node=1", "--nodelist=" + own_node(), "true"});
  }

  [[nodiscard]] int run_step(const Noticeboard& /*board*/, const MemberStep& step) const override {
    std::vector<std::string> words{
        "--job-name=" + step_name_of(step.member),
        "--kill-on-bad-exit=1",
        "--wait=0",  // A site may end a step soon after its first task has finished.
        fmt::format("--nodes={}", step.nodes.size()),
        fmt::format("--nodelist={}", fmt::join(step.nodes, ",")),
        fmt::format("--ntasks={}", step.nodes.size() * step.tasks_per_node),
        fmt::format("--ntasks-per-node={}", step.tasks_per_node)};
    std::ranges::copy(shielded_from_srun(orders_, step.command), std::back_inserter(words));
    Launch launch = step_launch(orders_, words);
    launch.environment.insert(step.variables.begin(), step.variables.end());
    return shell_code_of(Process(launch).wait());
  }

  // Their tasks hang in MPI, and their srun may have gone with its node.
  void end_earlier_steps(const Noticeboard& /*board*/, uint32_t member) const override {
    const std::optional<std::string> steps =
        Errand(slurm_command(
                   {"squeue", "--steps", "--noheader", "--jobs=" + orders_.job, "--format=%j|%i"}))
            .await();
    for (const auto line : absl::StrSplit(steps.value_or(""), '\n')) {
      const std::vector<std::string> fields = absl::StrSplit(line, '|');
      if (fields.size() == 2 && fields[0] == step_name_of(member)) {
        Errand(slurm_command({"scancel", "--signal=KILL", fields[1]})).await();
      }
    }
  }

  void end_outdated_processes(const Noticeboard& /*board*/,
                              const Roster& /*roster*/) const override {}

  [[nodiscard]] bool await_controller() const override {
    bool was_down = false;
    for (; !Errand(status_query("")).await(); was_down = true) {
      std::this_thread::sleep_for(std::chrono::seconds(2));
    }
    return was_down;
  }

 private:
  const Orders orders_;
};

}  // namespace

std::unique_ptr<Scheduler> slurm_scheduler(Orders orders) {
  return std::make_unique<SlurmScheduler>(std::move(orders));
}

}  // namespace holdfast::tools
