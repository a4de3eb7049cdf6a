#include "harness/job.h"

#include <fmt/core.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "harness/files.h"
#include "harness/network.h"
#include "harness/process.h"

namespace holdfast::harness {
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

struct Job::State {
  struct Process {
    pid_t id = 0;  // 0 once it has been reaped.
    uint32_t starts = 0;
  };

  ~State() {
    for (const auto& [rank, process] : processes) signal(rank, SIGKILL);
    for (const auto& [rank, process] : processes) collect(rank);
  }

  void start(Rank rank) {
    const NodeId node = options.shape.node_of(rank);
    const core::Site& site = sites[rank.value];
    Process& process = processes[rank];
    Launch launch{options.command, options.environment};
    launch.environment.insert({{"HOLDFAST_DIR", options.directory},
                               {"HOLDFAST_RANK", std::to_string(rank.value)},
                               {"HOLDFAST_SIZE", std::to_string(options.shape.ranks())},
                               {"HOLDFAST_NODE", site.node},
                               {"HOLDFAST_DOMAIN", site.domain},
                               {"HOLDFAST_RESTARTS", std::to_string(process.starts++)}});
    if (network) {
      launch.network = network->namespace_of(node);
      launch.environment["HOLDFAST_ADDRESS"] = Network::address_of(node);
    } else if (options.local_nodes == 0) {
      launch.environment.try_emplace("HOLDFAST_ADDRESS", "127.0.0.1");
    }
    process.id = spawn(launch);
  }

  // Signals the rank's whole process group, so that a wrapper script's children are included.
  void signal(Rank rank, int number) const {
    const auto found = processes.find(rank);
    if (found != processes.end() && found->second.id != 0) kill(-found->second.id, number);
  }

  // Until the leader is reaped its number cannot be reused, so its group is killed first.
  void collect(Rank rank) {
    Process& process = processes.at(rank);
    if (process.id == 0) return;
    signal(rank, SIGKILL);
    int status = 0;
    TEMP_FAILURE_RETRY(waitpid(std::exchange(process.id, 0), &status, 0));
    exits.push_back({rank, WIFEXITED(status) ? WEXITSTATUS(status) : 0,
                     WIFSIGNALED(status) ? WTERMSIG(status) : 0});
  }

  Network& network_for(FaultKind kind) {
    if (!network) {
      throw std::runtime_error(fmt::format(
          "the fault \"{}\" drops packets, which needs a job with its own network", name_of(kind)));
    }
    return *network;
  }

  JobOptions options;
  std::vector<core::Site> sites;
  std::optional<ScratchDirectory> scratch;
  std::optional<Network> network;
  std::map<Rank, Process> processes;
  std::vector<Exit> exits;
};

Job::Job(JobOptions job_options) : state_(std::make_unique<State>()) {
  JobOptions& options = state_->options = std::move(job_options);
  const Shape& shape = options.shape;
  shape.validate();
  state_->sites = shape.sites();
  if (options.command.empty()) throw std::invalid_argument("a job needs a program to run");
  const uint32_t nodes = options.local_nodes == 0 ? shape.nodes : options.local_nodes;
  if (uint64_t{options.first_node} + nodes > shape.nodes) {
    throw std::invalid_argument(fmt::format("the job has only {} nodes", shape.nodes));
  }
  if (options.directory.empty()) options.directory = state_->scratch.emplace().path();
  options.directory = std::filesystem::absolute(options.directory);
  std::filesystem::create_directories(options.directory);
  if (options.own_network) state_->network.emplace(shape.nodes);
  for (uint32_t local = 0; local < nodes * shape.ranks_per_node; ++local) {
    state_->start({options.first_node * shape.ranks_per_node + local});
  }
}

Job::~Job() = default;

std::optional<std::string> Job::why_no_own_network() try {
  const Network trial(1);
  return std::nullopt;
} catch (const std::runtime_error& error) {
  return fmt::format("{} (it takes iproute2, nftables, and root or `unshare -Ur`)", error.what());
}

void Job::apply(FaultKind kind, std::span<const NodeId> nodes) {
  const auto signal_victims = [&](int number) {
    for (const Rank rank : state_->options.shape.ranks_of(nodes)) signal(rank, number);
  };
  if (kind == FaultKind::kSaturate || nodes.empty()) return;
  if (kind == FaultKind::kKill) return signal_victims(SIGKILL);
  if (kind == FaultKind::kPause || (kind == FaultKind::kPowerLoss && !state_->network)) {
    return signal_victims(SIGSTOP);
  }
  state_->network_for(kind).drop(kind, nodes);
  if (kind == FaultKind::kPowerLoss) signal_victims(SIGKILL);
}

void Job::undo(FaultKind kind, std::span<const NodeId> nodes) {
  if (kind == FaultKind::kSaturate || nodes.empty()) return;
  if (state_->network && kind != FaultKind::kKill && kind != FaultKind::kPause) {
    state_->network->restore(kind, nodes);
  }
  for (const Rank rank : state_->options.shape.ranks_of(nodes)) {
    if (kind == FaultKind::kPause) signal(rank, SIGCONT);
    if (kind == FaultKind::kKill || kind == FaultKind::kPowerLoss) restart(rank);
  }
}

void Job::signal(Rank rank, int number) { state_->signal(rank, number); }

void Job::signal_all(int number) {
  for (const auto& [rank, process] : state_->processes) signal(rank, number);
}

void Job::restart(Rank rank) {
  if (!state_->processes.contains(rank)) return;
  state_->collect(rank);
  state_->start(rank);
}

std::vector<Exit> Job::reap(core::Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (true) {
    if (has_ended(P_ALL, 0)) {
      for (const auto& [rank, process] : state_->processes) {
        if (process.id != 0 && has_ended(P_PID, process.id)) state_->collect(rank);
      }
    }
    if (!state_->exits.empty() || std::chrono::steady_clock::now() >= deadline) break;
    std::this_thread::sleep_for(kReapInterval);
  }
  return std::exchange(state_->exits, {});
}

size_t Job::running() const {
  size_t count = 0;
  for (const auto& [rank, process] : state_->processes) count += process.id != 0 ? 1 : 0;
  return count;
}

const std::filesystem::path& Job::directory() const { return state_->options.directory; }

}  // namespace holdfast::harness
