#include "tools/batch/script.h"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "config/launch_variables.h"
#include "config/options.h"
#include "config/sources.h"
#include "config/spare_cores.h"
#include "config/topology/host_lists.h"
#include "config/topology/topology.h"
#include "directory/launcher_marks.h"
#include "tools/batch/job_directory.h"
#include "tools/batch/output_relay.h"
#include "tools/batch/script_input.h"
#include "tools/batch/stage_list.h"
#include "tools/batch/supervisor.h"
#include "tools/launcher/start_watch.h"
#include "tools/system/interrupts.h"
#include "tools/system/say.h"

namespace holdfast::tools {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr core::Duration kScriptTick = 100ms;
// So the noticeboard is used about 1,000 times a second in a job of any size.
constexpr core::Duration kPeriodPerNode = 5ms;
constexpr core::Duration kStepPatience = 300s;
constexpr uint32_t kMostWarnedSteps = 3;
constexpr core::Duration kKillWait = 30s;  // Slurm's own default.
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

class Script {
 public:
  explicit Script(Orders orders) : orders_(std::move(orders)) {
    const std::string id = variable("SLURM_JOB_ID");
    if (id.empty()) {
      throw std::invalid_argument(
          "`holdfast launch` runs inside a Slurm job, and SLURM_JOB_ID is not set; submit it with "
          "sbatch, or use `holdfast run` on one machine");
    }
    if (std::stoul("0" + variable("SLURM_PROCID")) > 0) {
      throw std::invalid_argument(kStartsItsOwnTasks);
    }
    core::check_form_of_spare_cores(core::process_environment);
    // SLURM_JOB_ID may name a whole array. A job inherits the array variables of a task that
    // submitted it, and then that name must not be used.
    orders_.job = id;
    if (variable("SLURM_ARRAY_JOB_ID") == id) orders_.job += "_" + variable("SLURM_ARRAY_TASK_ID");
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
    input_ = peek_at_input();
    read_allocation();
    prepare_directory(id);
  }

  ~Script() { record_exit(orders_.exit, !ranks_may_live_on_); }
  Script(const Script&) = delete;
  Script& operator=(const Script&) = delete;

  int run() {
    leave_out_lost_nodes();
    leave_out(taken_out_by_slurm(first_status_));
    if (variable("HOLDFAST_TOPOLOGY").empty()) read_partition_topology();
    relay_.follow(directory_ / "launch.out");
    std::optional<Roster> roster;
    while (!roster) roster = start_step();
    for (uint32_t rank = 0; rank < roster->size(); ++rank) {
      relay_.follow(output_path(directory_, {false, rank}));
    }
    for (uint32_t member = 0; member < orders_.members; ++member) {
      relay_.follow(output_path(directory_, {true, member}));
    }
    // srun kills its whole step when one node reboots, whatever its options say. The tasks need
    // nothing more from it, unless they use MPI. It is stopped first, with the process that
    // would cancel the step on its behalf.
    if (!uses_mpi_) {
      srun_->process().signal(SIGSTOP);
      srun_.reset();
    }
    relay_.start();
    int code = supervise(std::move(*roster));
    // Ranks may have obeyed a SIGTERM before Slurm has said what it meant.
    if (end_query_ && end_query_->await()) ranks_may_live_on_ = is_ended_by_slurm(false);
    if (code == 0 && core::has_resume_gone_unused(environment_[core::kLaunchNotesVariable])) {
      say("holdfast: no store has resumed from {:?}, which is of a store in HOLDFAST_DIR; open the "
          "store there in every run, or give this launch a --stage name of its own\n",
          environment_[core::kLaunchResumeVariable]);
      code = 1;
    }
    if (code == 0 && !ranks_may_live_on_) note_success(orders_.stage_file);
    static_cast<void>(board_->raise(Noticeboard::kScriptEnded));
    if (kill_at_) Errand(slurm_command({"scancel", "--quiet", step_})).await();
    relay_.finish();
    if (has_task_stayed_) dismiss_task();
    return kill_at_ ? 128 + SIGINT : code;
  }

 private:
  using Clock = std::chrono::steady_clock;

  void read_allocation() {
    orders_.restart_count = std::stoul("0" + variable("SLURM_RESTART_COUNT"));
    orders_.batch_node = own_slurm_node();
    orders_.batch_node_manages_steps = !variable("SLURM_STEPMGR").empty();
    const std::vector<std::string> names = core::expand_hosts(variable("SLURM_JOB_NODELIST"));
    if (names.empty())
      throw std::invalid_argument("SLURM_JOB_NODELIST names none of the job's nodes");
    const std::vector<uint32_t> counts = tasks_per_node(names.size());
    for (size_t index = 0; index < names.size(); ++index) {
      nodes_.emplace_back(names[index], orders_.members > 0 ? 1 : counts[index]);
    }
    share_nodes(nodes_.size(), orders_.spares, orders_.nodes_by_member());
    orders_.member_tasks_per_node = std::ranges::min(counts);
    orders_.period = std::max<core::Duration>(1s, nodes_.size() * kPeriodPerNode);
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
    orders_.input = input_.path;
    orders_.input_offset = input_.offset;
    // From Slurm 22.05, srun does not inherit this option. The user's own variable for it wins.
    if (variable("SRUN_CPUS_PER_TASK").empty()) {
      orders_.cpus_per_task = variable("SLURM_CPUS_PER_TASK");
    }
  }

  void prepare_directory(const std::string& id) {
    const core::BatchJob job{id, orders_.restart_count + 1};
    JobDirectory prepared = prepare_job_directory(job, ask_token(orders_.job, job.run), orders_);
    orders_.restart_count = job.run - prepared.first_run;
    directory_ = std::move(prepared.path);
    run_name_ = prepared.run_name;
    environment_ = std::move(prepared.environment);
    news_ = std::move(prepared.news);
    orders_.stage_file = prepared.stage_file;
    orders_.exit = std::move(prepared.exit);
    claim_ = std::move(prepared.claim);
    orders_.series = std::move(prepared.series);
    orders_.store_job = std::move(prepared.store_job);
    orders_.earlier_launch = prepared.earlier_launch;
    orders_.turn = environment_[core::kLaunchTurnVariable];
    environment_[core::kEarlierLaunchVariable] = std::to_string(prepared.earlier_launch);
    lost_nodes_ = prepared.lasting / ("lost-nodes-" + prepared.run_name);
  }

  // Slurm tells tasks their place only in the cluster's default topology.
  void read_partition_topology() {
    const fs::path file = directory_ / fmt::format("launch-{}.topology", run_name_);
    try {
      const std::string text = partition_topology(variable("SLURM_JOB_PARTITION"));
      if (text.empty()) return;
      write_file(file, text);
      const core::Topology topology(file);
      for (const auto& node : nodes_) {
        if (!topology.has(node.first)) throw std::runtime_error("it lacks " + node.first);
      }
      environment_["HOLDFAST_TOPOLOGY"] = file;
    } catch (const std::exception& error) {
      say("holdfast: using the default topology, not the partition's: {}\n", error.what());
    }
  }

  [[nodiscard]] Launch step() const {
    // The site's defaults may end a step when one task ends or runs out of memory. An earlier step
    // that lost a node never gives its processors back.
    Launch launch{{"srun", fmt::format("--job-name={}", kLaunchStepName), "--no-kill", "--overlap",
                   "--input=none", "--open-mode=append",
                   "--output=" + output_pattern(directory_ / "launch.out")},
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
    if (orders_.members > 0 || !left_out_.empty()) {
      uint32_t tasks = 0;
      for (const auto& node : nodes_) tasks += node.second;
      words.push_back(fmt::format("--nodes={}", nodes_.size()));
      words.push_back(fmt::format("--ntasks={}", tasks));
      launch.hidden = {"SLURM_GPUS="};  // A total for all nodes.
    }
    if (!left_out_.empty()) words.push_back(fmt::format("--exclude={}", fmt::join(left_out_, ",")));
    words.insert(words.end(), {installed_program(), "launch", "--board", board_->path()});
    return launch;
  }

  void leave_out(const std::vector<std::string>& failed) {
    for (const std::string& node : failed) {
      if (std::erase_if(nodes_, [&](const auto& each) { return each.first == node; }) == 0)
        continue;
      say("Starting without {}.\n", node);
      left_out_.push_back(node);
      // A spare takes its place, if there is one.
      if (orders_.spares > 0) {
        --orders_.spares;
      } else if (orders_.members > 0) {
        orders_.spares = nodes_left_over(nodes_.size(), orders_.nodes_by_member());
      }
    }
    if (nodes_.empty()) throw std::runtime_error("no node of the job can start a task");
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

  // Those that an earlier `launch` of this run gave up. A drained one may be switched off any time.
  void leave_out_lost_nodes() {
    std::vector<std::string> lost;
    std::error_code none;
    for (const auto& entry : fs::directory_iterator(lost_nodes_, none)) {
      lost.push_back(entry.path().filename());
    }
    leave_out(lost);
  }

  void note_lost_nodes(const Roster& last) const {
    for (const auto& [node, tasks] : nodes_) {
      const auto slot = std::ranges::find(last.slots, node, &Slot::node);
      if (slot != last.slots.end() ? slot->is_lost : std::ranges::count(last.spares, node) == 0) {
        std::error_code ignored;  // The launch has done its work, and must still end.
        create_directories(lost_nodes_ / node, ignored);
      }
    }
  }

  // The nodes that a step which has ended, or has taken too long, is to be tried again without.
  std::vector<std::string> culprits(const std::vector<std::string>& unheard) {
    if (!srun_->exit_code()) return unheard.size() < nodes_.size() ? unheard : decltype(unheard){};
    std::vector<std::string> failed = nodes_that_failed_launch(srun_->output());
    std::ranges::copy(taken_out_by_slurm(ask_status(orders_.job)), std::back_inserter(failed));
    return failed;
  }

  // Returns once every node has reported, or nothing if the step must be tried on fewer nodes.
  std::optional<Roster> start_step() {
    // An earlier step's tasks may still use their board, also those of an earlier `launch`.
    for (uint32_t number = 0;; ++number) {
      board_.emplace(board_path(directory_, run_name_, number));
      if (!input_.content.empty()) orders_.input = board_->path() / "input";
      if (board_->create(orders_)) break;
    }
    if (!input_.content.empty()) write_file(orders_.input, input_.content);
    srun_.emplace(step());
    std::vector<NodeTasks> heard;
    for (const auto deadline = Clock::now() + kStepPatience;
         !srun_->exit_code() && Clock::now() < deadline && !has_warned_task(srun_->output());
         std::this_thread::sleep_for(kScriptTick)) {
      while (heard.size() < nodes_.size()) {
        const std::string& node = nodes_[heard.size()].first;
        const std::optional<NodeReport> report = board_->report_of(node);
        if (!report) break;
        heard.push_back({node, report->tasks});
        step_ = fmt::format("{}.{}", orders_.job, report->step);
      }
      if (heard.size() == nodes_.size())
        return first_roster(heard, orders_.spares, orders_.members, orders_.nodes_by_member());
    }
    board_->post(Roster{.exit_code = 1});
    if (has_warned_task(srun_->output()) && ++warned_steps_ < kMostWarnedSteps) return std::nullopt;
    std::vector<std::string> unheard;
    for (const auto& node : nodes_) {
      if (!board_->report_of(node.first)) unheard.push_back(node.first);
    }
    const size_t before = nodes_.size();
    leave_out(culprits(unheard));
    if (nodes_.size() < before) return std::nullopt;
    relay_.finish();
    // Only a hint, as a job inherits this variable from a task that submitted it.
    const bool may_be_a_task = !variable("SLURM_STEP_NUM_TASKS").empty();
    throw std::runtime_error("srun could not start the job's tasks:\n" + srun_->output() +
                             (may_be_a_task ? kStartsItsOwnTasks : ""));
  }

  int supervise(Roster roster) {
    Interrupts interrupts{SIGTERM, SIGINT, SIGHUP};
    StartWatch start(directory_);
    for (const std::string& line : news_) board_->announce(line);
    board_->post(roster);
    std::optional<Supervisor> supervisor(
        std::in_place, *board_, orders_, std::move(roster),
        OwnStores(directory_, orders_.earlier_launch, orders_.turn));
    for (Clock::time_point next_round;; std::this_thread::sleep_for(kScriptTick)) {
      const int signal = interrupts.take();
      if (signal == SIGINT) interrupt();
      if (kill_at_ && Clock::now() >= *kill_at_) return 128 + SIGINT;
      ranks_may_live_on_ = is_ended_by_slurm(signal == SIGTERM);
      if (ranks_may_live_on_) return 128 + SIGTERM;
      if (srun_ && srun_->exit_code()) {
        say("{}", srun_->output());
        return *srun_->exit_code();
      }
      if (Clock::now() < next_round) continue;
      next_round = Clock::now() + orders_.period;
      try {
        if (supervisor && !supervisor->run_round()) supervisor.reset();
        const std::optional<Roster> now = board_->roster();
        if (now && now->exit_code) {
          note_lost_nodes(*now);
          has_task_stayed_ = now->term == 0 && !now->cut_off.empty();
          return static_cast<int>(*now->exit_code);
        }
        watch_start(start);
      } catch (const std::exception& error) {
        say("holdfast: {}\n", error.what());
      }
    }
  }

  // It would keep its processors from the script's later steps.
  void dismiss_task() const {
    say("Waiting for Slurm to answer.\n");
    while (!ask_status(orders_.job)) std::this_thread::sleep_for(2s);
    Errand(slurm_command({"scancel", "--quiet", "--signal=KILL", step_})).await();
  }

  // The ranks end as they would with the job, so that they can save, and the script may go on.
  void interrupt() {
    if (kill_at_) return;
    static_cast<void>(board_->raise(Noticeboard::kEnding));
    Errand(slurm_command({"scancel", "--signal=TERM", step_})).await();
    kill_at_ = Clock::now() + kKillWait;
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
    if (lacks_batch_node || (status && status->nodes.empty())) return true;
    board_->announce(
        "SIGTERM is taken for a warning, as Slurm has not ended the job; scancel or SIGINT ends "
        "it");
    return false;
  }

  void watch_start(StartWatch& start) const {
    if (start.has_started()) return;
    for (const auto& [ending, code] : board_->exit_codes()) {
      if (!ending.is_member) start.note({{ending.number}, static_cast<int>(code)});
    }
    start.review(directory_);
  }

  // They are meant for the ranks, or mean that Slurm is about to kill this process anyway. So they
  // wait until the step runs.
  Interrupts warnings_{SIGTERM, SIGHUP};
  Orders orders_;
  std::optional<JobStatus> first_status_;
  bool ranks_may_live_on_ = false;  // They have KillWait in which to save.
  bool has_task_stayed_ = false;    // To end the job, as this node may be cut off.
  ScriptInput input_;
  std::vector<std::pair<std::string, uint32_t>> nodes_;  // With their tasks.
  std::vector<std::string> left_out_;
  bool uses_mpi_ = false;
  fs::path directory_;
  fs::path lost_nodes_;  // Has a folder named after each.
  std::string run_name_;
  std::vector<std::string> news_;
  std::optional<core::Presence> claim_;
  std::map<std::string, std::string> environment_;
  std::optional<Noticeboard> board_;
  std::optional<Errand> srun_;
  uint32_t warned_steps_ = 0;
  std::string step_;  // As scancel wants it.
  std::optional<Errand> end_query_;
  std::optional<Clock::time_point> kill_at_;  // Set once it has been interrupted.
  OutputRelay relay_;
};

}  // namespace

int run_script(Orders orders) { return Script(std::move(orders)).run(); }

}  // namespace holdfast::tools
