#include "testing/commands/demo_job.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "client/api/failure.h"
#include "command/cli/guest.h"
#include "command/status/health_text.h"
#include "node/guest/attach.h"
#include "testing/commands/demo_rank.h"
#include "testing/harness/chaos/plan.h"

namespace holdfast::cli {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using tidewater::Event;

tools::JobOptions job_options(const DemoPlan& plan) {
  return {.shape = plan.shape,
          .command = {tools::own_program(), "demo", "--in-job",
                      std::to_string(plan.ensemble.members), std::to_string(plan.ensemble.steps),
                      std::to_string(std::lround(plan.step_time / 1ms))},
          // So few links that requests are forwarded, as they are in a large job.
          .environment = {{"HOLDFAST_LINKS", "8"}, {"HOLDFAST_LOG", "off"}}};
}

class DemoJob {
 public:
  explicit DemoJob(const DemoPlan& plan)
      : plan_(plan),
        director_(job_options(plan), false),
        events_(job_.directory()),
        guest_(core::attach({.dir = job_.directory(),
                             .through = core::Rank{0},
                             .timeout = 60s,
                             .awaits_start = true})),
        earlier_(core::read_job(*guest_, fetch_view(*guest_))) {}

  DemoResult run() {
    measure_routes();
    schedule_faults();
    for (auto next_report = start_ + 3s;
         step_ < plan_.ensemble.steps || director_.faults_remain();) {
      supervise();
      follow();
      if (plan_.narrate && Clock::now() >= next_report) {
        report_progress();
        next_report += 3s;
      }
    }
    audit();
    return std::move(result_);
  }

 private:
  template <class... Arguments>
  void say(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!plan_.narrate) return;
    fmt::print("{:5.1f} s  {}\n", Seconds(Clock::now() - start_).count(),
               fmt::format(format, std::forward<Arguments>(arguments)...));
    std::fflush(stdout);
  }

  void measure_routes() {
    for (int key = 0; key < 64; ++key) {
      const auto location =
          ask_for<core::Location>(*guest_, {.op = core::Op::kLocate, .key = std::to_string(key)});
      result_.longest_route_hops =
          std::max(result_.longest_route_hops + 1, location.route.size()) - 1;
    }
    // From here on, rank 0 may die.
    guest_ = core::attach(job_.directory());
  }

  void supervise() {
    for (const tools::Exit& exit : director_.poll(50ms)) {
      if (over_ && exit.ok()) continue;
      throw std::runtime_error(fmt::format("rank {} ended by itself, with code {} and signal {}",
                                           exit.rank.value, exit.code, exit.signal));
    }
    if (Clock::now() > last_progress_ + 60s) {
      throw std::runtime_error(fmt::format("the job has been stuck at step {} for 60 s", step_));
    }
  }

  void schedule_faults() {
    harness::Plan chaos{.shape = plan_.shape};
    for (const auto& [fault, story] : plan_.faults) chaos.faults.push_back(fault);
    start_ = Clock::now();
    director_.schedule(harness::Script(chaos).faults, harness::wall_time(),
                       [this](const harness::PlannedFault& planned, bool is_over) {
                         say("** {}", is_over ? "the paused node wakes"
                                              : plan_.faults.at(to_string(planned.fault)));
                       });
  }

  [[nodiscard]] bool is_dead(core::Rank rank) const { return !director_.living().contains(rank); }

  void follow() {
    std::vector<int> taken;
    std::vector<int> fenced;
    for (const Event& event : events_.read()) {
      if (event.kind == Event::Kind::kClaimed && !claimed_.insert(event.task).second) {
        taken.push_back(event.task.member);
      }
      if (event.kind == Event::Kind::kFenced) fenced.push_back(event.task.member);
      if (event.kind == Event::Kind::kFinished) finishers_[event.task].push_back(event.rank);
    }
    if (!taken.empty()) {
      result_.taken_over += static_cast<int>(taken.size());
      say("   members taken over from their last block: {}", fmt::join(taken, ", "));
    }
    if (!fenced.empty()) {
      result_.fenced += static_cast<int>(fenced.size());
      say("   late work refused by the ledger, on members: {}", fmt::join(fenced, ", "));
    }
    // A rank can die between finishing a task and reporting it, so only the store knows the end.
    int step = finishers_.empty() ? 0 : finishers_.rbegin()->first.step;
    if (step + 1 == plan_.ensemble.steps) {
      const core::Outcome item = guest_->run({.op = core::Op::kGet, .key = kDemoDoneKey});
      if (item.status == core::Status::kOk) step = plan_.ensemble.steps;
    }
    if (step > step_) {
      step_ = step;
      last_progress_ = Clock::now();
    }
  }

  void report_progress() try {
    core::Reading now = core::read_job(*guest_, fetch_view(*guest_, earlier_.view));
    const tools::HealthReport health = core::assess(earlier_, now);
    earlier_ = std::move(now);
    say("step {:2} of {}   ranks up {:2}   fewest copies {}   {}", step_, plan_.ensemble.steps,
        health["ranks"]["up"].get<int>(), health["ranges"]["fewest_copies"].get<int>(),
        health["verdict"].get<std::string>());
  } catch (const core::Failure&) {
    say("step {:2} of {}", step_, plan_.ensemble.steps);
  }

  void audit() {
    follow();
    Store store =
        Store::attach({.dir = job_.directory(), .retry_for = tidewater::kRetryFor}).value();
    for (int step = 0; step < plan_.ensemble.steps; ++step) {
      Ledger ledger = tidewater::ledger_of(store, {plan_.ensemble}, step);
      for (int member = 0; member < plan_.ensemble.members; ++member) {
        const Result result = ledger.result(member);
        if (result.status() == Status::kNotFound) continue;
        result.check();
        const int rank = std::stoi(std::string(result.value()));
        const std::vector<int>& reported = finishers_[{step, member}];
        const bool once = reported.empty() ? is_dead({static_cast<uint32_t>(rank)})
                                           : reported == std::vector{rank};
        result_.finished_once += once ? 1 : 0;
      }
    }
    for (int member = 0; member < plan_.ensemble.members; ++member) {
      const auto state = tidewater::load_state(store, member, plan_.ensemble.steps);
      if (!state) throw std::runtime_error(fmt::format("member {} has no final block", member));
      result_.final_states.emplace_back(state->block().begin(), state->block().end());
    }
    const harness::History before_audit = load_history();
    Recorder recorder(store, job_.directory(), true);
    last_progress_ = Clock::now();
    for (const std::string& key : before_audit.keys()) {
      while (recorder.run({core::Op::kGet, key}).status == core::Status::kUnavailable) supervise();
    }
    result_.verdict = harness::check(load_history());

    // The job may close before the guest hears back, so the ranks' exits are the only answer.
    over_ = true;
    last_progress_ = Clock::now();  // The audit was progress too, however long it took.
    (void)store.put(kDemoOverKey, "");
    for (core::Rank rank; rank.value < plan_.shape.ranks(); rank = rank.next()) {
      if (is_dead(rank)) job_.signal(rank, SIGKILL);
    }
    while (job_.running() > 0) supervise();
  }

  [[nodiscard]] harness::History load_history() const {
    harness::History history;
    harness::load(job_.directory(), history);
    history.incidents.assign(director_.incidents().begin(), director_.incidents().end());
    return history;
  }

  const DemoPlan& plan_;
  harness::Director director_;
  tools::Job& job_ = director_.job();
  EventLog events_;
  std::unique_ptr<core::Endpoint> guest_;
  core::Reading earlier_;

  Clock::time_point start_;
  Clock::time_point last_progress_ = Clock::now();
  int step_ = 0;
  bool over_ = false;
  std::set<tidewater::Task> claimed_;
  std::map<tidewater::Task, std::vector<int>> finishers_;
  DemoResult result_;
};

}  // namespace

DemoResult run_demo_job(const DemoPlan& plan) { return DemoJob(plan).run(); }

}  // namespace holdfast::cli
