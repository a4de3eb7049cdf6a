#pragma once

#include <csignal>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "command/system/files.h"
#include "command/system/process.h"
#include "protocol/kademlia/layout.h"

namespace holdfast::tools {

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
  // Has the last word on how each process of a node is started.
  std::function<void(core::NodeId, Launch&)> adjust;
  // This machine's share of a job that spans several; all nodes if `local_nodes` is 0.
  uint32_t first_node = 0;
  uint32_t local_nodes = 0;
};

struct Exit {
  core::Rank rank;
  int code = 0;    // If it exited.
  int signal = 0;  // If it was killed.

  [[nodiscard]] bool ok() const { return code == 0 && signal == 0; }
};

std::string to_text(const Exit& exit);  // "rank 3 exited with code 1"

// The processes of a job, each with its HOLDFAST_* variables and with HOLDFAST_RESTARTS, the
// number of times that its rank has been started before. They die with the thread that started
// them, even if that is killed. Not thread-safe. Throws std::runtime_error.
class Job {
 public:
  explicit Job(JobOptions options);
  ~Job() { signal_all(SIGKILL); }  // All at once, so that none reports the death of another.

  void signal(core::Rank rank, int number);  // Does nothing if it is not running.
  void signal_all(int number);
  void restart(core::Rank rank);  // Kills it first if need be. Does nothing if it is not local.

  [[nodiscard]] Launch next_launch(core::Rank rank) const;

  // The ranks that have ended since the last call; waits up to `timeout` for the first.
  std::vector<Exit> reap(core::Duration timeout);
  [[nodiscard]] bool is_local(core::Rank rank) const { return starts_.contains(rank); }
  [[nodiscard]] size_t running() const { return processes_.size(); }
  // Whether any of those has yet to end, or has left a process in its group.
  [[nodiscard]] bool has_any_process() const;
  [[nodiscard]] const std::filesystem::path& directory() const { return options_.directory; }
  [[nodiscard]] const Shape& shape() const { return options_.shape; }

 private:
  void start(core::Rank rank);
  void collect(core::Rank rank);

  JobOptions options_;
  std::vector<core::Site> sites_;
  std::optional<ScratchDirectory> scratch_;
  std::map<core::Rank, uint32_t> starts_;
  std::map<core::Rank, Process> processes_;  // Until they are collected.
  std::vector<Exit> exits_;
};

}  // namespace holdfast::tools
