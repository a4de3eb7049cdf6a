#pragma once

#include <list>
#include <set>
#include <thread>

#include "command/launcher/job.h"
#include "command/system/interrupts.h"
#include "testing/harness/faults/network.h"
#include "testing/harness/history/history.h"

namespace holdfast::harness {

// Applies a fault to those of `nodes` that are local; undoing a death restarts them. Faults that
// drop packets need the job's `network`, but for kPowerLoss, which without it stops the processes
// for good: as silent, except that their kernel still acknowledges packets.
void apply(tools::Job& job, FaultKind kind, std::span<const core::NodeId> nodes,
           Network* network = nullptr);
void undo(tools::Job& job, FaultKind kind, std::span<const core::NodeId> nodes,
          Network* network = nullptr);

// A fault, with its victims chosen.
struct PlannedFault {
  Fault fault;
  bool outside = false;  // Somebody else applies it.
  std::vector<core::NodeId> nodes;
  std::vector<core::Rank> ranks;

  [[nodiscard]] bool is_for_good() const { return fault.length == Duration{}; }
  [[nodiscard]] bool loses_memory() const;
  [[nodiscard]] Incident incident(Time start) const;  // As planned.
};

// Runs a job, applies its faults on time, and tells the deaths that it caused from the others.
class Director {
 public:
  using Announce = std::function<void(const PlannedFault& planned, bool is_over)>;

  // With `own_network`, the calling thread and those that it starts later can reach the ranks.
  Director(tools::JobOptions options, bool own_network);

  void schedule(const std::vector<PlannedFault>& faults, Time start, const Announce& announce);
  // Waits up to `timeout`, and begins or ends the faults that are due. Returns the ranks that ended
  // with no fault to blame. Throws std::runtime_error on Ctrl-C.
  std::vector<tools::Exit> poll(Duration timeout);
  void stop_computing() { computing_.clear(); }  // Ends a "saturate" that has no length.

  [[nodiscard]] bool faults_remain() const { return !agenda_.empty(); }
  // The local ranks that have neither ended nor been struck down.
  [[nodiscard]] const std::set<core::Rank>& living() const { return living_; }
  [[nodiscard]] const std::list<Incident>& incidents() const { return incidents_; }
  [[nodiscard]] tools::Job& job() { return *job_; }

 private:
  void begin(const PlannedFault& planned, Incident& incident);
  void end(const PlannedFault& planned, Incident& incident);
  void stutter(const std::vector<core::Rank>& ranks, Time end);
  void reap(Duration timeout);

  tools::Interrupts interrupts_;
  std::unique_ptr<Network> network_;
  std::optional<tools::Job> job_;
  std::set<core::Rank> living_;
  std::vector<tools::Exit> exits_;
  std::multimap<Time, std::function<void()>> agenda_;
  std::list<Incident> incidents_;
  std::list<std::jthread> computing_;
};

}  // namespace holdfast::harness
