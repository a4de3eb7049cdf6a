#include "testing/harness/faults/director.h"

#include <fmt/format.h>

#include <algorithm>

#include "testing/harness/history/history_file.h"
#include "testing/harness/load/resources.h"

namespace holdfast::harness {

void apply(tools::Job& job, FaultKind kind, std::span<const core::NodeId> nodes, Network* network) {
  if (kind >= FaultKind::kSaturate || nodes.empty()) return;
  const bool drops =
      needs_own_network(kind) || (kind == FaultKind::kPowerLoss && network != nullptr);
  if (drops && network == nullptr) {
    throw std::runtime_error(fmt::format(
        "the fault \"{}\" drops packets, which needs a job with its own network", name_of(kind)));
  }
  if (drops) network->drop(kind, nodes);
  if (needs_own_network(kind)) return;
  const int signal = kind == FaultKind::kKill || drops ? SIGKILL : SIGSTOP;
  for (const core::Rank rank : job.shape().ranks_of(nodes)) job.signal(rank, signal);
}

void undo(tools::Job& job, FaultKind kind, std::span<const core::NodeId> nodes, Network* network) {
  if (kind >= FaultKind::kSaturate || nodes.empty()) return;
  if (network != nullptr && kind != FaultKind::kKill && kind != FaultKind::kPause) {
    network->restore(kind, nodes);
  }
  for (const core::Rank rank : job.shape().ranks_of(nodes)) {
    if (kind == FaultKind::kPause) job.signal(rank, SIGCONT);
    if (kind == FaultKind::kKill || kind == FaultKind::kPowerLoss) job.restart(rank);
  }
}

bool PlannedFault::loses_memory() const {
  return fault.kind == FaultKind::kKill || fault.kind == FaultKind::kPowerLoss;
}

Incident PlannedFault::incident(Time start) const {
  return {.label = to_string(fault),
          // A rank that computes is healthy, so "saturate" has no victims.
          .victims = fault.kind == FaultKind::kSaturate ? std::vector<core::Rank>() : ranks,
          .stopped = loses_memory() || fault.kind == FaultKind::kPause,
          .begin = start + fault.at,
          .end = is_for_good() ? core::kNever : start + fault.at + fault.length};
}

Director::Director(tools::JobOptions options, bool own_network) {
  if (own_network) {
    network_ = std::make_unique<Network>(options.shape.nodes);
    options.adjust = [this](core::NodeId node, tools::Launch& launch) {
      launch.network = network_->namespace_of(node);
      launch.environment["HOLDFAST_ADDRESS"] = Network::address_of(node);
    };
  }
  job_.emplace(std::move(options));
  for (core::Rank rank; rank.value < job_->shape().ranks(); rank = rank.next()) {
    if (job_->is_local(rank)) living_.insert(rank);
  }
}

void Director::schedule(const std::vector<PlannedFault>& faults, Time start,
                        const Announce& announce) {
  for (const PlannedFault& planned : faults) {
    Incident& incident = incidents_.emplace_back(planned.incident(start));
    std::erase_if(incident.victims, [&](core::Rank rank) { return !living_.contains(rank); });
    agenda_.emplace(incident.begin, [=, this, &incident] {
      begin(planned, incident);
      announce(planned, false);
    });
    if (planned.is_for_good() || planned.outside) continue;
    agenda_.emplace(incident.end, [=, this, &incident] {
      end(planned, incident);
      announce(planned, true);
    });
  }
}

std::vector<tools::Exit> Director::poll(Duration timeout) {
  reap(agenda_.empty() ? timeout : std::min(timeout, agenda_.begin()->first - wall_time()));
  while (!agenda_.empty() && agenda_.begin()->first <= wall_time()) {
    agenda_.extract(agenda_.begin()).mapped()();
  }
  return std::exchange(exits_, {});
}

void Director::begin(const PlannedFault& planned, Incident& incident) {
  if (planned.loses_memory() || planned.is_for_good()) {
    for (const core::Rank rank : incident.victims) living_.erase(rank);
  }
  if (planned.outside) return;
  incident.begin = wall_time();
  apply(*job_, planned.fault.kind, planned.nodes, network_.get());
  if (planned.fault.kind == FaultKind::kSlow) stutter(planned.ranks, incident.end);
  const auto is_here = [&](core::Rank rank) { return job_->is_local(rank); };
  if (planned.fault.kind != FaultKind::kSaturate || std::ranges::none_of(planned.ranks, is_here))
    return;
  for (const size_t cores = allowed_cores().size(); computing_.size() < cores;) {
    computing_.emplace_back([](const std::stop_token& stop) {
      while (!stop.stop_requested()) {
      }
    });
  }
}

void Director::end(const PlannedFault& planned, Incident& incident) {
  undo(*job_, planned.fault.kind, planned.nodes, network_.get());
  if (planned.fault.kind == FaultKind::kSaturate) stop_computing();
  incident.end = wall_time();
  if (!planned.loses_memory()) return;
  reap({});  // The deaths that we caused.
  living_.insert(incident.victims.begin(), incident.victims.end());
}

// Each stop is too short to pass for a pause.
void Director::stutter(const std::vector<core::Rank>& ranks, Time end) {
  constexpr Duration kStop = std::chrono::milliseconds(45);
  constexpr Duration kRun = std::chrono::milliseconds(5);
  if (wall_time() + kStop > end) return;
  for (const core::Rank rank : ranks) job_->signal(rank, SIGSTOP);
  agenda_.emplace(wall_time() + kStop, [=, this] {
    for (const core::Rank rank : ranks) job_->signal(rank, SIGCONT);
    agenda_.emplace(wall_time() + kRun, [=, this] { stutter(ranks, end); });
  });
}

void Director::reap(Duration timeout) {
  if (interrupts_.take() != 0) throw tools::Interrupted();
  for (const tools::Exit& exit : job_->reap(timeout)) {
    if (living_.erase(exit.rank) > 0) exits_.push_back(exit);
  }
}

}  // namespace holdfast::harness
