#include "testing/harness/chaos/run.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "testing/harness/chaos/records.h"
#include "testing/harness/chaos/worker/ledger_index.h"
#include "testing/harness/chaos/worker/worker.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 20ms;
constexpr Duration kLongestAudit = 15min;  // Each of its calls has a shorter limit.
constexpr Duration kExitPatience = 5s;

class ChaosRun {
 public:
  ChaosRun(const Plan& plan, const Machine& machine)
      : plan_(plan), machine_(machine), script_(plan), files_{scratch_.path()} {
    const uint32_t nodes = machine.nodes == 0 ? plan.shape.nodes : machine.nodes;
    for (uint32_t node = 0; node < nodes; ++node)
      timeline().nodes.push_back(machine.first_node + node);
    timeline().plan = to_json_text(plan);
    tools::write_all(tools::create_file(files_.plan()), timeline().plan);
  }

  Evidence run() {
    launch();
    await_start();
    try {
      play_script();
      await_end();
    } catch (const tools::Interrupted&) {
      timeline().troubles.push_back(fmt::format("interrupted after {:.1f} s", elapsed()));
    }
    std::ranges::copy(director_->incidents(), std::back_inserter(evidence_.history.incidents));
    timeline().machines = {{timeline().nodes.front(), gauge_.finish()}};
    director_.reset();
    machine_.progress("gathering the records");
    gather(files_, script_, ranks_, evidence_);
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
      obstacle = Network::why_unavailable();
    }
    for (const PlannedFault& planned : script_.faults) {
      if (!obstacle || planned.outside) continue;
      if (needs_own_network(planned.fault.kind)) {
        throw std::runtime_error(fmt::format("{} drops packets, which cannot be done here: {}",
                                             to_string(planned.fault), *obstacle));
      }
      if (planned.fault.kind == FaultKind::kPowerLoss) {
        machine_.progress(
            "packets cannot be dropped here, so a node that loses power is stopped "
            "instead, and its kernel still acknowledges packets");
      }
    }
    return !obstacle;
  }

  void launch() {
    timeline().drops_packets = decide_on_network();
    tools::JobOptions options{.shape = plan_.shape,
                              .command = machine_.worker,
                              .environment = machine_.environment,
                              .first_node = machine_.first_node,
                              .local_nodes = machine_.nodes};
    write_ledger_index(plan_, files_.ledger());
    options.command.push_back(files_.directory);
    options.environment["HOLDFAST_COPIES"] = plan_.copies == 0 ? "" : std::to_string(plan_.copies);
    options.environment["HOLDFAST_LINKS"] = plan_.links == 0 ? "" : std::to_string(plan_.links);
    options.environment["HOLDFAST_STORERS"] =
        plan_.storers == 0 ? "" : std::to_string(plan_.storers);
    machine_.progress(fmt::format("starting {} of {} ranks",
                                  timeline().nodes.size() * plan_.shape.ranks_per_node,
                                  plan_.shape.ranks()));
    launched_ = wall_time();
    director_.emplace(std::move(options), timeline().drops_packets);
    ranks_.assign(director_->living().begin(), director_->living().end());
  }

  void await_start() {
    for (const core::Rank rank : ranks_) {
      while (!files_.marked(rank, "start")) {
        poll();
        if (!timeline().troubles.empty()) {
          throw std::runtime_error(timeline().troubles.front() + " before the load began");
        }
      }
      timeline().opening = std::max(timeline().opening, *files_.marked(rank, "opened") - launched_);
      timeline().loading = std::max(timeline().loading, *files_.marked(rank, "loaded") - launched_);
    }
    timeline().costs.last_launch = launched_.time_since_epoch();
    timeline().costs.last_opening = (launched_ + timeline().opening).time_since_epoch();
    start_ = *files_.marked(ranks_.front(), "start");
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
    director_->schedule(script_.faults, start_, [this](const PlannedFault& planned, bool is_over) {
      std::vector<uint32_t> numbers;
      for (const core::NodeId node : planned.nodes) numbers.push_back(node.value);
      machine_.progress(fmt::format(
          "{:6.2f} s  {} {}", elapsed(), to_string(planned.fault),
          is_over ? "is over" : fmt::format("strikes node {}", fmt::join(numbers, ","))));
    });
    while (director_->faults_remain() || wall_time() < start_ + plan_.length()) poll();
    director_->stop_computing();
  }

  void await_end() {
    machine_.progress(fmt::format("{:6.2f} s  auditing", elapsed()));
    await_all_living("audited", kLongestAudit);
    machine_.progress(fmt::format("{:6.2f} s  closing", elapsed()));
    const Time give_up = wall_time() + kClosePatience + kExitPatience;
    while (!director_->living().empty() && wall_time() < give_up) poll();
    for (const core::Rank rank : director_->living()) {
      timeline().troubles.push_back(fmt::format("rank {} hung", rank.value));
    }
  }

  void await_all_living(std::string_view stage, Duration patience) {
    const Time give_up = wall_time() + patience;
    for (const core::Rank rank : ranks_) {
      while (director_->living().contains(rank) && !files_.marked(rank, stage) &&
             wall_time() < give_up) {
        poll();
      }
    }
  }

  void poll() {
    for (const tools::Exit& exit : director_->poll(kPollInterval)) {
      if (!exit.ok()) timeline().troubles.push_back(to_text(exit));
    }
  }

  [[nodiscard]] double elapsed() const { return milliseconds(wall_time() - start_) / 1e3; }

  const Plan& plan_;
  const Machine& machine_;
  const Script script_;
  tools::Interrupts interrupts_;  // Outlasts the director, so that Ctrl-C leaves no files behind.
  tools::ScratchDirectory scratch_;
  RunFiles files_;
  std::vector<core::Rank> ranks_;
  MachineGauge gauge_;
  std::optional<Director> director_;
  Time launched_;
  Time start_;
  Evidence evidence_;
};

}  // namespace

Evidence run_chaos(const Plan& plan, const Machine& machine) {
  plan.validate();
  return ChaosRun(plan, machine).run();
}

}  // namespace holdfast::harness
