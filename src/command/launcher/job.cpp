#include "command/launcher/job.h"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstring>
#include <set>
#include <thread>

#include "client/config/launch_variables.h"
#include "client/config/storers.h"
#include "command/system/process_tree.h"
#include "node/directory/directory.h"
#include "node/directory/launcher_marks.h"

namespace holdfast::tools {
namespace {

using core::NodeId;
using core::Rank;

constexpr uint64_t kMostRanks = 1'000'000;
constexpr auto kReapInterval = std::chrono::milliseconds(2);

// Whether the child, or with P_ALL any child, has ended. It is left for waitpid.
bool has_ended(idtype_t which, pid_t child) {
  siginfo_t ended{};
  return waitid(which, child, &ended, WEXITED | WNOHANG | WNOWAIT) == 0 && ended.si_pid != 0;
}

}  // namespace

void Shape::validate() const {
  if (nodes == 0 || ranks_per_node == 0 || nodes_per_domain == 0 ||
      uint64_t{nodes} * ranks_per_node > kMostRanks) {
    throw std::invalid_argument("a job needs from 1 to 1,000,000 ranks, and a node in each domain");
  }
}

std::vector<Rank> Shape::ranks_of(std::span<const NodeId> chosen) const {
  std::vector<Rank> result;
  for (const NodeId node : chosen) {
    for (uint32_t seat = 0; seat < ranks_per_node; ++seat) {
      result.push_back({node.value * ranks_per_node + seat});
    }
  }
  return result;
}

std::vector<core::Site> Shape::sites() const {
  return core::uniform_sites(nodes, ranks_per_node, nodes_per_domain);
}

std::string to_text(const Exit& exit) {
  if (exit.signal == 0)
    return fmt::format("rank {} exited with code {}", exit.rank.value, exit.code);
  const char* name = sigdescr_np(exit.signal);
  return fmt::format("rank {} died of signal {} ({})", exit.rank.value, exit.signal,
                     name != nullptr ? name : "real-time");
}

Job::Job(JobOptions options) : options_(std::move(options)) {
  shape().validate();
  sites_ = shape().sites();
  if (options_.command.empty()) throw std::invalid_argument("a job needs a program to run");
  const uint32_t nodes = options_.local_nodes == 0 ? shape().nodes : options_.local_nodes;
  if (uint64_t{options_.first_node} + nodes > shape().nodes) {
    throw std::invalid_argument(fmt::format("the job has only {} nodes", shape().nodes));
  }
  if (directory().empty()) options_.directory = scratch_.emplace().path();
  options_.directory = std::filesystem::absolute(directory());
  std::filesystem::create_directories(directory());
  if (!core::Directory(directory()).read_job()) core::LauncherMarks(directory()).mark_unused();
  for (uint32_t local = 0; local < nodes * shape().ranks_per_node; ++local) {
    start({options_.first_node * shape().ranks_per_node + local});
  }
}

Launch Job::next_launch(Rank rank) const {
  Launch launch{options_.command, options_.environment};
  launch.environment.insert(
      {{"HOLDFAST_DIR", directory()},
       {"HOLDFAST_RANK", std::to_string(rank.value)},
       {"HOLDFAST_SIZE", std::to_string(shape().ranks())},
       {core::kRanksPerNodeVariable, std::to_string(shape().ranks_per_node)},
       {"HOLDFAST_NODE", sites_[rank.value].node},
       {"HOLDFAST_DOMAIN", sites_[rank.value].domain},
       {"HOLDFAST_RESTARTS", std::to_string(is_local(rank) ? starts_.at(rank) : 0)}});
  launch.environment[core::kLaunchDirVariable] = directory();
  launch.hidden = {"HOLDFAST_MEMBER=", "HOLDFAST_MEMBERS="};  // A rank is no member of an ensemble.
  if (options_.local_nodes == 0) launch.environment.try_emplace("HOLDFAST_ADDRESS", "127.0.0.1");
  if (options_.adjust) options_.adjust(shape().node_of(rank), launch);
  return launch;
}

void Job::start(Rank rank) {
  const Launch launch = next_launch(rank);
  ++starts_[rank];
  processes_.try_emplace(rank, launch);
}

void Job::collect(Rank rank) {
  const int status = processes_.extract(rank).mapped().finish();
  exits_.push_back({rank, WIFEXITED(status) ? WEXITSTATUS(status) : 0,
                    WIFSIGNALED(status) ? WTERMSIG(status) : 0});
}

void Job::signal(Rank rank, int number) {
  if (processes_.contains(rank)) processes_.at(rank).signal(number);
}

void Job::signal_all(int number) {
  for (const auto& [rank, process] : processes_) process.signal(number);
}

bool Job::has_any_process() const {
  std::set<pid_t> groups;
  for (const auto& [rank, process] : processes_) {
    if (!has_ended(P_PID, process.id())) return true;
    groups.insert(process.id());
  }
  return std::ranges::any_of(all_processes(), [&](const Kin& kin) {
    return groups.contains(kin.group) && !thread_has_ended(kin.id);
  });
}

void Job::restart(Rank rank) {
  if (processes_.contains(rank)) collect(rank);
  if (is_local(rank)) start(rank);
}

std::vector<Exit> Job::reap(core::Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    if (has_ended(P_ALL, 0)) {
      for (const auto& [rank, starts] : starts_) {
        if (processes_.contains(rank) && has_ended(P_PID, processes_.at(rank).id())) collect(rank);
      }
    }
    if (!exits_.empty() || std::chrono::steady_clock::now() >= deadline) break;
    std::this_thread::sleep_for(kReapInterval);
  }
  return std::exchange(exits_, {});
}

}  // namespace holdfast::tools
