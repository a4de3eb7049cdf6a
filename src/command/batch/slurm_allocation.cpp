#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "client/config/launcher.h"
#include "client/config/spare_cores.h"
#include "client/config/topology/host_lists.h"
#include "client/config/topology/topology.h"
#include "command/batch/allocation.h"
#include "command/batch/slurm.h"
#include "command/system/say.h"

namespace holdfast::tools {
namespace {

namespace fs = std::filesystem;

constexpr uint32_t kMostWarnedSteps = 3;
constexpr const char* kStartsItsOwnTasks =
    "`holdfast launch` starts its own tasks; call it once from the batch script, not by srun";

std::string variable(const char* name) { return core::process_environment(name); }

// Each node's share, from a list such as "8(x3),4". One each if the job named no number of tasks.
std::vector<uint32_t> tasks_per_node(size_t nodes) {
  std::vector<uint32_t> counts;
  if (!variable("SLURM_NTASKS").empty() || !variable("SLURM_NTASKS_PER_NODE").empty()) {
    const std::string list = variable("SLURM_TASKS_PER_NODE");
    for (size_t start = 0; start < list.size();) {
      const size_t end = std::min(list.find(',', start), list.size());
      const size_t times = list.find('x', start);
      counts.insert(counts.end(), times < end ? std::stoul(list.substr(times + 1)) : 1,
                    std::stoul(list.substr(start)));
      start = end + 1;
    }
  }
  counts.resize(nodes, 1);
  return counts;
}

class SlurmAllocation final : public Allocation {
 public:
  explicit SlurmAllocation(Orders& orders) : orders_(orders) {
    id_ = variable("SLURM_JOB_ID");
    if (id_.empty()) {
      throw std::invalid_argument(
          "`holdfast launch` runs inside a Slurm job, and SLURM_JOB_ID is not set; submit it with "
          "sbatch, give --via or --remote to run without Slurm, or use `holdfast run` on one "
          "machine");
    }
    if (std::stoul("0" + variable("SLURM_PROCID")) > 0) {
      throw std::invalid_argument(kStartsItsOwnTasks);
    }
    core::check_form_of_spare_cores(core::process_environment);
    // SLURM_JOB_ID may name a whole array. A job inherits the array variables of a task that
    // submitted it, and then that name must not be used.
    orders_.job = id_;
    if (variable("SLURM_ARRAY_JOB_ID") == id_) orders_.job += "_" + variable("SLURM_ARRAY_TASK_ID");
    first_status_ = ask_status(orders_.job);
    if (first_status_) {
      // A script that traps SIGTERM goes on. Its interrupted stage must not pass for one that
      // ended.
      if (first_status_->state == "COMPLETING" || first_status_->state == "PENDING")
        throw std::runtime_error("Slurm is ending the job, so nothing more can be launched");
      correct_restart_count(*first_status_);
      orders_.submitted = first_status_->submitted;
    }
    orders_.is_script = variable("SLURM_TASK_PID") == std::to_string(getpid());
    read_allocation();
  }

  [[nodiscard]] core::BatchJob job() const override { return {id_, run_}; }
  [[nodiscard]] JobToken token() const override { return ask_token(orders_.job, run_); }
  [[nodiscard]] NodeShares nodes() const override { return nodes_; }
  [[nodiscard]] std::vector<std::string> gone() const override {
    return taken_out_by_slurm(first_status_);
  }

  [[nodiscard]] std::string advice_on_refusal() const override { return {}; }

  void prepare(const fs::path& directory, const std::string& run_name, const NodeShares& nodes,
               Variables variables) override {
    environment_ = std::move(variables);
    if (variable("HOLDFAST_TOPOLOGY").empty()) {
      read_partition_topology(directory / fmt::format("launch-{}.topology", run_name), nodes);
    }
  }

  void start_tasks(const Noticeboard& board, const NodeShares& nodes,
                   const std::vector<std::string>& left_out) override {
    board_ = board;
    srun_.emplace(step(nodes, left_out));
  }

  [[nodiscard]] bool has_start_failed() override {
    return srun_->exit_code() || has_warned_task(srun_->output());
  }

  [[nodiscard]] std::optional<std::vector<std::string>> culprits(
      const std::vector<std::string>& suspects) override {
    if (has_warned_task(srun_->output()) && ++warned_steps_ < kMostWarnedSteps) return std::nullopt;
    if (!srun_->exit_code()) return suspects;
    std::vector<std::string> failed = nodes_that_failed_launch(srun_->output());
    std::ranges::copy(taken_out_by_slurm(ask_status(orders_.job)), std::back_inserter(failed));
    return failed;
  }

  [[nodiscard]] std::string why_start_failed() const override {
    // Only a hint, as a job inherits this variable from a task that submitted it.
    const bool may_be_a_task = !variable("SLURM_STEP_NUM_TASKS").empty();
    return "srun could not start the job's tasks:\n" + srun_->output() +
           (may_be_a_task ? kStartsItsOwnTasks : "");
  }

  // srun kills its whole step when one node reboots, whatever its options say. The tasks need
  // nothing more from it, unless they use MPI. It is stopped first, with the process that would
  // cancel the step on its behalf.
  void note_start(uint32_t step) override {
    step_ = fmt::format("{}.{}", orders_.job, step);
    if (uses_mpi_) return;
    srun_->process().signal(SIGSTOP);
    srun_.reset();
  }

  [[nodiscard]] std::optional<int> look_for_end(bool has_had_sigterm) override {
    return is_ended_by_slurm(has_had_sigterm) ? std::optional(128 + SIGTERM) : std::nullopt;
  }

  [[nodiscard]] std::optional<int> exit_of_tasks() override {
    if (!srun_ || !srun_->exit_code()) return std::nullopt;
    say("{}", srun_->output());
    return srun_->exit_code();
  }

  [[nodiscard]] std::optional<bool> settle_doubt() override {
    if (!end_query_ || !end_query_->await()) return std::nullopt;
    return is_ended_by_slurm(false);
  }

  void terminate_tasks() override {
    std::ignore = board_->raise(Noticeboard::kSaving);
    Errand(slurm_command({"scancel", "--signal=TERM", step_})).await();
  }

  void finish(bool was_interrupted) override {
    if (was_interrupted) Errand(slurm_command({"scancel", "--quiet", step_})).await();
  }

  // It would keep its processors from the script's later steps.
  void dismiss_task() override {
    say("Waiting for Slurm to answer.\n");
    while (!ask_status(orders_.job)) std::this_thread::sleep_for(std::chrono::seconds(2));
    Errand(slurm_command({"scancel", "--quiet", "--signal=KILL", step_})).await();
  }

 private:
  void read_allocation() {
    run_ = 1 + std::stoul("0" + variable("SLURM_RESTART_COUNT"));
    orders_.batch_node = own_slurm_node();
    orders_.batch_node_manages_steps = !variable("SLURM_STEPMGR").empty();
    const std::vector<std::string> names = core::expand_hosts(variable("SLURM_JOB_NODELIST"));
    if (names.empty())
      throw std::invalid_argument("SLURM_JOB_NODELIST names none of the job's nodes");
    const std::vector<uint32_t> counts = tasks_per_node(names.size());
    for (size_t index = 0; index < names.size(); ++index) {
      nodes_.emplace_back(names[index], counts[index]);
    }
    const std::string mpi = variable("SLURM_MPI_TYPE");
    uses_mpi_ = orders_.members == 0 && !mpi.empty() && mpi != "none";
    if (uses_mpi_ && (orders_.spares > 0 || orders_.respawns)) {
      throw std::invalid_argument(
          "SLURM_MPI_TYPE is set, and a process cannot rejoin an MPI job; add --members, so that "
          "the store has ranks of its own and MPI jobs restart whole");
    }
    for (char** entry = environ; *entry != nullptr; ++entry) {
      const std::string text = *entry;
      const size_t equals = text.find('=');
      if (!text.starts_with("SLURM_")) continue;
      orders_.slurm_variables.emplace_back(text.substr(0, equals), text.substr(equals + 1));
    }
    // From Slurm 22.05, srun does not inherit this option. The user's own variable for it wins.
    if (variable("SRUN_CPUS_PER_TASK").empty()) {
      orders_.cpus_per_task = variable("SLURM_CPUS_PER_TASK");
    }
  }

  // Slurm tells tasks their place only in the cluster's default topology.
  void read_partition_topology(const fs::path& file, const NodeShares& nodes) {
    try {
      const std::string text = partition_topology(variable("SLURM_JOB_PARTITION"));
      if (text.empty()) return;
      write_file(file, text);
      const core::Topology topology(file);
      for (const auto& node : nodes) {
        if (!topology.has(node.first)) throw std::runtime_error("it lacks " + node.first);
      }
      environment_["HOLDFAST_TOPOLOGY"] = file;
    } catch (const std::exception& error) {
      say("holdfast: using the default topology, not the partition's: {}\n", error.what());
    }
  }

  [[nodiscard]] Launch step(const NodeShares& nodes,
                            const std::vector<std::string>& left_out) const {
    // The site's defaults may end a step when one task ends or runs out of memory. An earlier step
    // that lost a node never gives its processors back.
    Launch launch{{"srun", fmt::format("--job-name={}", kLaunchStepName), "--no-kill", "--overlap",
                   "--input=none", "--open-mode=append",
                   "--output=" + output_pattern(board_->job_directory() / "launch.out")},
                  environment_};
    launch.environment.insert({{"SLURM_KILL_BAD_EXIT", "0"},
                               {"SLURM_WAIT", "0"},
                               {"SLURM_OOM_KILL_STEP", "0"},
                               {"SLURM_EXPORT_ENV", "ALL"}});
    std::vector<std::string>& words = launch.command;
    if (!uses_mpi_) words.emplace_back("--mpi=none");
    if (orders_.members > 0) {
      words.insert(words.end(), {"--mem=0", "--ntasks-per-node=1", "--cpu-bind=none"});
    } else {
      add_cpus_per_task(orders_, launch);
    }
    if (orders_.members > 0 || !left_out.empty()) {
      uint32_t tasks = 0;
      for (const auto& node : nodes) tasks += node.second;
      words.push_back(fmt::format("--nodes={}", nodes.size()));
      words.push_back(fmt::format("--ntasks={}", tasks));
      launch.hidden = {"SLURM_GPUS="};  // A total for all nodes.
    }
    if (!left_out.empty()) words.push_back(fmt::format("--exclude={}", fmt::join(left_out, ",")));
    words.insert(words.end(), {installed_program(), "launch", "--board", board_->path()});
    return launch;
  }

  // SLURM_JOB_NODELIST is as it was when the script began.
  [[nodiscard]] std::vector<std::string> taken_out_by_slurm(
      const std::optional<JobStatus>& status) const {
    std::vector<std::string> gone;
    if (!status || status->nodes.empty()) return gone;
    for (const auto& [node, tasks] : nodes_) {
      if (std::ranges::count(status->nodes, node) == 0) gone.push_back(node);
    }
    return gone;
  }

  // SIGTERM may be only a warning, so Slurm is asked. If it does not answer and is ending the job
  // after all, it soon kills this process.
  bool is_ended_by_slurm(bool was_signalled) {
    if (was_signalled) end_query_.emplace(status_query(orders_.job));
    if (!end_query_ || !end_query_->exit_code()) return false;
    const std::optional<JobStatus> status = parse_status(end_query_->output());
    end_query_.reset();
    // A job that has ended has no nodes, and one whose batch node is set down has lost that.
    const bool lacks_batch_node = !orders_.batch_node.empty() && status &&
                                  std::ranges::count(status->nodes, orders_.batch_node) == 0;
    const bool is_ending = status && status->nodes.empty();
    if (is_ending) std::ignore = board_->raise(Noticeboard::kSaving);
    if (lacks_batch_node || is_ending) return true;
    if (status && status->is_preempted) return false;
    board_->announce(
        "SIGTERM is taken for a warning, as Slurm has not ended the job; scancel or SIGINT ends "
        "it");
    return false;
  }

  Orders& orders_;
  std::string id_;
  uint32_t run_ = 1;
  std::optional<JobStatus> first_status_;
  NodeShares nodes_;
  bool uses_mpi_ = false;
  Variables environment_;
  std::optional<Noticeboard> board_;
  std::optional<Errand> srun_;
  uint32_t warned_steps_ = 0;
  std::string step_;  // As scancel wants it.
  std::optional<Errand> end_query_;
};

}  // namespace

std::unique_ptr<Allocation> slurm_allocation(Orders& orders) {
  return std::make_unique<SlurmAllocation>(orders);
}

}  // namespace holdfast::tools
