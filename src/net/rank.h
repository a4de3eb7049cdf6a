#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "membership/context.h"
#include "net/batch_job.h"
#include "net/endpoint.h"

namespace holdfast::core {

class Peer;

// A rank or a guest could not start. The text names the cause and what to do about it.
class StartError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A call in a process that forked after open. The rank stays with the parent.
class ForkedError : public std::runtime_error {
 public:
  ForkedError()
      : std::runtime_error(
            "the store was opened before this process forked and belongs to the parent; make the "
            "call in the parent") {}
};

// Both ends included. {0, 0} means any free port.
struct PortRange {
  uint16_t first = 0;
  uint16_t last = 0;
};

// Like MPI_Allgather: every rank gives `bytes` bytes, and gets size * bytes in rank order.
// It may throw.
using AllGather = std::function<void(const void* mine, void* all, size_t bytes)>;

struct RankConfig {
  // Where ranks find each other. With `all_gather` it is optional, and serves guests and restarts.
  std::string dir;
  AllGather all_gather;
  // For nodes that share no file system: the HOST:PORT where rank 0 listens, and a text that only
  // this job knows. `dir` may then be local to each host.
  std::string rendezvous;
  std::string secret;

  uint32_t rank = 0;
  uint32_t size = 0;
  BatchJob batch_job;
  Site site;                     // Each name is at most 255 bytes.
  bool node_is_default = false;  // The user did not name the node.
  std::string address;  // An address, host name or interface. Empty: what reaches the others.
  PortRange ports;
  uint32_t copies = 0;  // 0: chosen from the job's size.
  Settings settings;    // A link budget beyond the descriptor limit is lowered to fit.
  // If set, replaces settings.memory_budget, given how many ranks share this rank's host.
  std::function<uint64_t(uint32_t ranks_on_host)> memory_budget;
  // All ranks must agree on these two, as on size and copies.
  Generation first_generation{1};
  uint64_t snapshot_id = 0;  // Of the snapshot to restore; 0 for none.
  Duration open_timeout = std::chrono::seconds(120);
  std::function<bool()> interrupted;  // Polled on the opening thread; true ends the wait.

  // Runs on whichever thread drives the rank, and must neither block nor call the rank.
  std::function<Outcome(const Peer& peer, RangeId range, std::string_view description)> snapshot;
  // Runs on a thread of its own, perhaps even after shutdown, so it must own what it uses.
  std::function<void(std::string_view line)> log;

  [[nodiscard]] uint64_t fixed_budget() const { return memory_budget ? 0 : settings.memory_budget; }
};

// This process's rank. If it shuts down without Op::kClose first, the others see a crash.
class LocalRank : public Endpoint {
 public:
  // Runs `look` while the rank stands still. It must be quick, and must not call the rank.
  virtual void inspect(const std::function<void(const Peer&)>& look) = 0;
  [[nodiscard]] virtual std::vector<Rank> down_ranks() = 0;
  [[nodiscard]] virtual std::shared_ptr<const Layout> layout() const = 0;
  [[nodiscard]] virtual Member self() const = 0;
  // Whether this process replaced a dead rank of a running job.
  [[nodiscard]] bool rejoined() const { return self().incarnation.value > 0; }
};

// Starts a rank of a new job together with the others, or rejoins the job that runs in
// config.dir. Throws StartError.
std::unique_ptr<LocalRank> open_rank(RankConfig config);

struct GuestConfig {
  std::string dir;
  std::optional<Rank> through;                 // Use only this rank, instead of any that answers.
  Duration timeout = std::chrono::seconds(5);  // For finding the first rank.
  std::function<bool()> interrupted;           // As in RankConfig.
};

// Attaches to the job in config.dir without storing anything. Calls pass through one live rank,
// and move to another if it dies; a write that was under way then ends kUnknown, and can be settled
// there. Throws StartError.
std::unique_ptr<Endpoint> attach(const GuestConfig& config);
inline std::unique_ptr<Endpoint> attach(std::string dir) {
  return attach(GuestConfig{.dir = std::move(dir)});
}

}  // namespace holdfast::core
