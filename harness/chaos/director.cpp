#include "harness/chaos/director.h"

#include <fmt/format.h>
#include <sched.h>

#include <algorithm>
#include <list>
#include <set>
#include <thread>

#include "harness/chaos/gather.h"
#include "harness/chaos/ledger_index.h"
#include "harness/chaos/worker.h"
#include "harness/interrupts.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kEndPatience = 15min;  // For the audit and close, which have their own limits.

// Keeps every core that this process may use busy.
std::list<std::jthread> start_computing() {
  cpu_set_t cores;
  checked(sched_getaffinity(0, sizeof cores, &cores), "cannot count the cores");
  std::list<std::jthread> threads;
  for (int core = 0; core < CPU_COUNT(&cores); ++core) {
    threads.emplace_back([](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
      }
    });
  }
  return threads;
}

class Director {
 public:
  Director(const Plan& plan, const Machine& machine)
      : plan_(plan), machine_(machine), script_(plan), workshop_{scratch_.path()} {
    const uint32_t nodes = machine.nodes == 0 ? plan.shape.nodes : machine.nodes;
    for (uint32_t node = 0; node < nodes; ++node) nodes_.push_back({machine.first_node + node});
    ranks_ = plan.shape.ranks_of(nodes_);
    timeline().plan = to_json_text(plan);
    write_all(create_file(workshop_.plan()), timeline().plan);
  }

  Evidence run() {
    launch();
    await_start();
    play_script();
    await_end();
    job_.reset();
    machine_.progress("gathering the records");
    for (const core::NodeId node : nodes_) timeline().nodes.push_back(node.value);
    gather(workshop_, script_, ranks_, evidence_);
    return std::move(evidence_);
  }

 private:
  Timeline& timeline() { return evidence_.timeline; }

  bool decide_on_network() const {
    std::optional<std::string> obstacle;
    if (machine_.nodes != 0) {
      obstacle = "the job spans machines, so pass it as --outside-fault and apply it yourself";
    } else if (!machine_.own_network) {
      obstacle = "--loopback was given";
    } else {
      obstacle = Job::why_no_own_network();
    }
    for (const Strike& strike : script_.strikes) {
      if (!obstacle || strike.outside) continue;
      if (needs_own_network(strike.fault.kind)) {
        throw std::runtime_error(fmt::format("{} drops packets, which cannot be done here: {}",
                                             to_string(strike.fault), *obstacle));
      }
      if (strike.fault.kind == FaultKind::kPowerLoss) {
        machine_.progress(
            "packets cannot be dropped here, so a node that loses power is stopped "
            "instead, and its kernel still acknowledges packets");
      }
    }
    return !obstacle;
  }

  void launch() {
    JobOptions options{.shape = plan_.shape,
                       .command = machine_.worker,
                       .environment = machine_.environment,
                       .own_network = timeline().drops_packets = decide_on_network(),
                       .first_node = machine_.first_node,
                       .local_nodes = machine_.nodes};
    write_ledger_index(plan_, workshop_.ledger());
    options.command.push_back(workshop_.directory);
    options.environment["HOLDFAST_COPIES"] = plan_.copies == 0 ? "" : std::to_string(plan_.copies);
    options.environment["HOLDFAST_LINKS"] = plan_.links == 0 ? "" : std::to_string(plan_.links);
    machine_.progress(fmt::format("starting {} of {} ranks", ranks_.size(), plan_.shape.ranks()));
    launched_ = wall_time();
    job_.emplace(std::move(options));
    running_ = {ranks_.begin(), ranks_.end()};
  }

  void await_start() {
    for (const core::Rank rank : ranks_) {
      while (!workshop_.marked(rank, "start")) {
        poll(kPollInterval);
        if (!timeline().troubles.empty()) {
          throw std::runtime_error(timeline().troubles.front() + " before the load began");
        }
      }
      timeline().opening =
          std::max(timeline().opening, *workshop_.marked(rank, "opened") - launched_);
      timeline().loading =
          std::max(timeline().loading, *workshop_.marked(rank, "loaded") - launched_);
    }
    timeline().costs.last_launch = launched_.time_since_epoch();
    timeline().costs.last_opening = (launched_ + timeline().opening).time_since_epoch();
    start_ = *workshop_.marked(ranks_.front(), "start");
    timeline().start = start_.time_since_epoch();
    machine_.progress(
        fmt::format("opened in {}, data stored by {}; the load starts at Unix time {:.3f}",
                    to_text(timeline().opening), to_text(timeline().loading),
                    milliseconds(timeline().start) / 1e3));
    // Storing and auditing go as fast as they can, so their calls say nothing about stalls.
    evidence_.history.incidents = {
        {"storing", ranks_, false, {}, start_ - Limits{}.grace - 1us},
        {"auditing", ranks_, false, start_ + plan_.length() + Limits{}.call}};
  }

  void play_script() {
    std::multimap<Duration, std::function<void()>> agenda;
    std::vector<Incident> incidents;
    incidents.reserve(script_.strikes.size());
    for (const Strike& strike : script_.strikes) {
      Incident& incident = incidents.emplace_back(strike.incident(start_));
      std::erase_if(incident.victims, [&](core::Rank rank) { return !running_.contains(rank); });
      agenda.emplace(strike.fault.at, [&] { begin(strike, incident); });
      if (strike.is_for_good()) continue;
      agenda.emplace(strike.fault.at + strike.fault.length, [&] { end(strike, incident); });
    }
    agenda.emplace(plan_.length(), [&] { computing_.clear(); });
    for (const auto& [at, act] : agenda) {
      while (wall_time() < start_ + at) poll(std::min(kPollInterval, start_ + at - wall_time()));
      act();
    }
    std::ranges::move(incidents, std::back_inserter(evidence_.history.incidents));
  }

  void begin(const Strike& strike, const Incident& incident) {
    if (strike.loses_memory() || strike.is_for_good()) {
      for (const core::Rank rank : incident.victims) running_.erase(rank);
    }
    if (!strike.outside) job_->apply(strike.fault.kind, strike.nodes);
    if (!strike.outside && strike.fault.kind == FaultKind::kSaturate &&
        std::ranges::find_first_of(nodes_, strike.nodes) != nodes_.end()) {
      computing_ = start_computing();
    }
    std::vector<uint32_t> numbers;
    for (const core::NodeId node : strike.nodes) numbers.push_back(node.value);
    machine_.progress(fmt::format("{:6.2f} s  {} strikes node {}", elapsed(), incident.label,
                                  fmt::join(numbers, ",")));
  }

  void end(const Strike& strike, Incident& incident) {
    if (strike.outside) return;
    job_->undo(strike.fault.kind, strike.nodes);
    if (strike.fault.kind == FaultKind::kSaturate) computing_.clear();
    incident.end = wall_time();
    if (strike.loses_memory()) {
      poll({});  // The deaths that we caused.
      running_.insert(incident.victims.begin(), incident.victims.end());
    }
    machine_.progress(fmt::format("{:6.2f} s  {} is over", elapsed(), incident.label));
  }

  void await_end() {
    machine_.progress(fmt::format("{:6.2f} s  auditing", elapsed()));
    const Time give_up = wall_time() + kEndPatience;
    while (!running_.empty() && wall_time() < give_up) poll(kPollInterval);
    for (const core::Rank rank : running_) {
      timeline().troubles.push_back(fmt::format("rank {} hung", rank.value));
    }
  }

  void poll(Duration timeout) {
    if (interrupts_.take() != 0) throw std::runtime_error("interrupted");
    for (const Exit& exit : job_->reap(timeout)) {
      if (running_.erase(exit.rank) == 0 || (exit.code == 0 && exit.signal == 0)) continue;
      timeline().troubles.push_back(to_text(exit));
    }
  }

  [[nodiscard]] double elapsed() const { return milliseconds(wall_time() - start_) / 1e3; }

  const Plan& plan_;
  const Machine& machine_;
  const Script script_;
  Interrupts interrupts_;
  ScratchDirectory scratch_;
  Workshop workshop_;
  std::vector<core::NodeId> nodes_;
  std::vector<core::Rank> ranks_;
  std::set<core::Rank> running_;  // The ranks that are expected to finish.
  std::optional<Job> job_;
  std::list<std::jthread> computing_;
  Time launched_;
  Time start_;
  Evidence evidence_;
};

}  // namespace

Evidence direct(const Plan& plan, const Machine& machine) {
  plan.validate();
  return Director(plan, machine).run();
}

}  // namespace holdfast::harness
