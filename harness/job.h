#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "harness/fault.h"

namespace holdfast::harness {

// Ranks fill nodes in order, and nodes fill domains, so numbers agree with core::Layout's.
struct Shape {
  uint32_t nodes = 1;
  uint32_t ranks_per_node = 1;
  uint32_t nodes_per_domain = 1;

  void validate() const;  // Throws std::invalid_argument.
  [[nodiscard]] uint32_t ranks() const { return nodes * ranks_per_node; }
  [[nodiscard]] core::NodeId node_of(core::Rank rank) const {
    return {rank.value / ranks_per_node};
  }
  [[nodiscard]] std::vector<core::Rank> ranks_of(std::span<const core::NodeId> chosen) const;
  [[nodiscard]] std::vector<core::Site> sites() const;  // "node7" in "chassis1"; one a rank.
};

struct JobOptions {
  Shape shape;
  std::vector<std::string> command;  // Looked up on the PATH.
  std::map<std::string, std::string> environment;
  // HOLDFAST_DIR. If empty, a temporary one that goes with the Job.
  std::filesystem::path directory;
  // Gives each node its own network namespace, so that packets can be dropped. The thread that
  // makes the Job, and threads that it starts later, can reach the ranks.
  bool own_network = false;
  // This machine's share of a job that spans several; all nodes if `local_nodes` is 0.
  uint32_t first_node = 0;
  uint32_t local_nodes = 0;
};

struct Exit {
  core::Rank rank;
  int code = 0;    // If it exited.
  int signal = 0;  // If it was killed.
};

std::string to_text(const Exit& exit);  // "rank 3 exited with code 1"

// The processes of a job, each with its HOLDFAST_* variables and with HOLDFAST_RESTARTS, the
// number of times that its rank has been started before. They die with the thread that started
// them, even if that is killed. Not thread-safe. Throws std::runtime_error.
class Job {
 public:
  explicit Job(JobOptions job_options);
  ~Job();  // Kills whatever still runs.

  // Why own_network cannot work here, if it cannot.
  static std::optional<std::string> why_no_own_network();

  // Applies a fault to those of `nodes` that are local; undoing a death restarts them. Faults that
  // drop packets need own_network, but for kPowerLoss, which without it stops the processes for
  // good: as silent, except that their kernel still acknowledges packets.
  void apply(FaultKind kind, std::span<const core::NodeId> nodes);
  void undo(FaultKind kind, std::span<const core::NodeId> nodes);

  void signal(core::Rank rank, int number);  // Does nothing if it is not running.
  void signal_all(int number);
  void restart(core::Rank rank);  // Kills it first if need be.

  // The ranks that have ended since the last call; waits up to `timeout` for the first.
  std::vector<Exit> reap(core::Duration timeout);
  [[nodiscard]] size_t running() const;
  [[nodiscard]] const std::filesystem::path& directory() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace holdfast::harness
