#include "command/batch/script.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <thread>

#include "client/config/launch_variables.h"
#include "command/batch/allocation.h"
#include "command/batch/final_save.h"
#include "command/batch/hosts/hosts.h"
#include "command/batch/job_directory.h"
#include "command/batch/output_relay.h"
#include "command/batch/script_input.h"
#include "command/batch/stage_list.h"
#include "command/batch/supervisor.h"
#include "command/launcher/start_watch.h"
#include "command/system/interrupts.h"
#include "command/system/say.h"
#include "node/directory/launcher_marks.h"

namespace holdfast::tools {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

constexpr core::Duration kScriptTick = 100ms;
constexpr core::Duration kTimeForSaveToBegin = 1s;
// So the noticeboard is used about 1,000 times a second in a job of any size.
constexpr core::Duration kPeriodPerNode = 5ms;

class Script {
 public:
  explicit Script(Orders orders) : orders_(std::move(orders)) {
    input_ = peek_at_input();
    orders_.input = input_.path;
    orders_.input_offset = input_.offset;
    nodes_ = allocation_->nodes();
    orders_.member_tasks_per_node = std::ranges::min(nodes_ | std::views::values);
    if (orders_.members > 0) std::ranges::fill(nodes_ | std::views::values, 1U);
    share_nodes(nodes_.size(), orders_.spares, orders_.nodes_by_member());
    orders_.period = std::max<core::Duration>(1s, nodes_.size() * kPeriodPerNode);
    try {
      prepare_directory();
    } catch (const std::runtime_error& error) {
      const std::string advice = allocation_->advice_on_refusal();
      if (advice.empty()) throw;
      throw std::runtime_error(error.what() + advice);
    }
  }

  ~Script() {
    try {
      // Tasks that have started would wait for it.
      if (board_ && !has_started_) board_->post(Roster{.exit_code = 1});
    } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): they give up in time.
    }
    record_exit(orders_.exit, !ranks_may_live_on_);
  }
  Script(const Script&) = delete;
  Script& operator=(const Script&) = delete;

  int run() {
    leave_out_lost_nodes();
    leave_out(allocation_->gone());
    allocation_->prepare(directory_, run_name_, nodes_, environment_);
    relay_.follow(directory_ / "launch.out");
    std::optional<Roster> roster;
    while (!roster) roster = start_step();
    refuse_useless_spares(*roster);
    for (uint32_t rank = 0; rank < roster->size(); ++rank) {
      relay_.follow(output_path(directory_, {false, rank}));
    }
    for (uint32_t member = 0; member < orders_.members; ++member) {
      relay_.follow(output_path(directory_, {true, member}));
    }
    allocation_->note_start(step_);
    relay_.start();
    int code = supervise(std::move(*roster));
    // Ranks may have obeyed a SIGTERM before Slurm has said what it meant.
    ranks_may_live_on_ = allocation_->settle_doubt().value_or(ranks_may_live_on_);
    // Ranks may exit with 0 when they are told to end.
    if (code == 0 && has_final_save_begun(*board_)) code = 128 + SIGTERM;
    ranks_may_live_on_ = ranks_may_live_on_ || board_->is_raised(Noticeboard::kHandedOn) ||
                         board_->is_raised(Noticeboard::kInGraceTime);
    if (code == 0 && core::has_resume_gone_unused(environment_[core::kLaunchNotesVariable])) {
      say("holdfast: no store has resumed from {:?}, which is of a store in HOLDFAST_DIR; open the "
          "store there in every run, or give this launch a --stage name of its own\n",
          environment_[core::kLaunchResumeVariable]);
      code = 1;
    }
    if (code == 0 && !ranks_may_live_on_) note_success(orders_.stage_file);
    static_cast<void>(board_->raise(Noticeboard::kScriptEnded));
    if (ranks_may_live_on_) await_final_save();
    allocation_->finish(kill_at_.has_value() && !ranks_may_live_on_);
    relay_.finish();
    if (has_task_stayed_) allocation_->dismiss_task();
    return is_interrupted_ ? 128 + SIGINT : code;
  }

 private:
  using Clock = std::chrono::steady_clock;

  void prepare_directory() {
    const core::BatchJob job = allocation_->job();
    JobDirectory prepared = prepare_job_directory(job, allocation_->token(), orders_);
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
        if (orders_.spares == nodes_.size()) orders_.spares = 0;  // The members do not fit.
      }
    }
    if (nodes_.empty()) throw std::runtime_error("no node of the job can start a task");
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

  // A working node's own ranks say so at once, unless their program has other settings.
  void refuse_useless_spares(const Roster& roster) const {
    const auto problem_of = [&](const std::string& node) {
      return board_->report_of(node).value_or(NodeReport{}).site_problem;
    };
    for (const std::string& spare : roster.spares) {
      const std::string problem = problem_of(spare);
      if (problem.empty()) continue;
      const auto has_problem = [&](const Slot& slot) { return !problem_of(slot.node).empty(); };
      if (std::ranges::any_of(roster.slots, has_problem)) return;
      board_->post(Roster{.exit_code = 1});
      throw std::runtime_error(fmt::format("the spare {} could run no rank: {}", spare, problem));
    }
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
    allocation_->start_tasks(*board_, nodes_, left_out_);
    std::vector<NodeTasks> heard;
    for (const auto deadline = Clock::now() + kTimeToStart;
         !allocation_->has_start_failed() && Clock::now() < deadline;
         std::this_thread::sleep_for(kScriptTick)) {
      while (heard.size() < nodes_.size()) {
        const std::string& node = nodes_[heard.size()].first;
        const std::optional<NodeReport> report = board_->report_of(node);
        if (!report) break;
        heard.push_back({node, report->tasks});
        step_ = report->step;
      }
      if (heard.size() == nodes_.size())
        return first_roster(heard, orders_.spares, orders_.members, orders_.nodes_by_member());
    }
    board_->post(Roster{.exit_code = 1});
    std::vector<std::string> unheard;
    for (const auto& node : nodes_) {
      if (!board_->report_of(node.first)) unheard.push_back(node.first);
    }
    const size_t before = nodes_.size();
    if (unheard.size() == before) unheard.clear();
    const std::optional<std::vector<std::string>> culprits = allocation_->culprits(unheard);
    if (!culprits) return std::nullopt;
    leave_out(*culprits);
    if (nodes_.size() < before) return std::nullopt;
    relay_.finish();
    throw std::runtime_error(allocation_->why_start_failed());
  }

  int supervise(Roster roster) {
    Interrupts interrupts{SIGTERM, SIGINT, SIGHUP};
    StartWatch start(directory_);
    for (const std::string& line : news_) board_->announce(line);
    board_->post(roster);
    has_started_ = true;
    std::optional<Supervisor> supervisor(
        std::in_place, *board_, orders_, std::move(roster),
        OwnStores(directory_, orders_.earlier_launch, orders_.turn));
    SaveWatch save(*board_);
    for (Clock::time_point next_round;; std::this_thread::sleep_for(kScriptTick)) {
      const int signal = interrupts.take();
      if (signal == SIGINT) interrupt();
      if (kill_at_ && Clock::now() >= *kill_at_) return 128 + SIGTERM;
      const std::optional<int> end = allocation_->look_for_end(signal == SIGTERM);
      ranks_may_live_on_ = end.has_value();
      if (end) return *end;
      if (const std::optional<int> code = allocation_->exit_of_tasks()) return *code;
      if (Clock::now() < next_round) continue;
      next_round = Clock::now() + orders_.period;
      // Nothing is restarted or stopped meanwhile, and the ranks' time to end begins afterwards.
      if (save.is_under_way()) {
        kill_at_ = Clock::now() + orders_.period + kTimeToEnd;
        continue;
      }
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

  // The ranks end as they would with the job, and the script may go on.
  void interrupt() {
    if (std::exchange(is_interrupted_, true)) return;
    allocation_->terminate_tasks();
    kill_at_ = Clock::now() + kTimeToEnd;
  }

  // So that the job's output tells how it went.
  void await_final_save() const {
    if (!board_->is_raised(Noticeboard::kSaving)) return;
    const Clock::time_point begins_by = Clock::now() + kTimeForSaveToBegin;
    while (!has_final_save_begun(*board_) && Clock::now() < begins_by)
      std::this_thread::sleep_for(kScriptTick);
    for (SaveWatch save(*board_); save.is_under_way();) std::this_thread::sleep_for(kScriptTick);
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
  const std::unique_ptr<Allocation> allocation_ =
      orders_.is_under_slurm() ? slurm_allocation(orders_) : hosts_allocation(orders_);
  bool ranks_may_live_on_ = false;  // They have KillWait in which to save.
  bool has_task_stayed_ = false;    // To end the job, as this node may be cut off.
  ScriptInput input_;
  NodeShares nodes_;
  std::vector<std::string> left_out_;
  fs::path directory_;
  fs::path lost_nodes_;  // Has a folder named after each.
  std::string run_name_;
  std::vector<std::string> news_;
  std::optional<core::Presence> claim_;
  std::map<std::string, std::string> environment_;
  std::optional<Noticeboard> board_;
  uint32_t step_ = 0;
  bool has_started_ = false;  // The tasks have a roster.
  bool is_interrupted_ = false;
  std::optional<Clock::time_point> kill_at_;  // Set once the ranks have been told to end.
  OutputRelay relay_;
};

}  // namespace

int run_script(Orders orders) { return Script(std::move(orders)).run(); }

}  // namespace holdfast::tools
