#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "base/checksum.h"
#include "base/errors.h"
#include "node/runtime/address.h"
#include "protocol/membership/context.h"
#include "wire/start_messages.h"

namespace holdfast::core {

class Peer;

// Like MPI_Allgather: every rank gives `bytes` bytes, and gets size * bytes in rank order.
// It may throw.
using AllGather = std::function<void(const void* mine, void* all, size_t bytes)>;

// This rank cannot read the files by which to choose the outset, though another may.
class CannotChoose : public StartError {
 public:
  using StartError::StartError;
};

// What a rank may give in place of a snapshot's ID, which is odd.
inline constexpr uint64_t kNewestInSeries = 2;
inline constexpr uint64_t kUnreadSnapshot = 4;  // It takes the word of ranks that can read it.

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
  Numbering numbering;  // Those two are the store's.
  BatchJob batch_job;
  Site site;                     // Each name is at most 255 bytes.
  bool node_is_default = false;  // The user did not name the node.
  std::string address;  // An address, host name or interface. Empty: what reaches the others.
  PortRange ports;
  uint32_t copies = 0;  // 0: chosen from the job's size, and blocks are coded if that pays.
  Settings settings;    // A link budget beyond the descriptor limit is lowered to fit.
  // Set by the rank: `log` on another thread, so that a log that blocks cannot stop the launch.
  std::function<void(std::string_view)> log_later;
  std::vector<MemoryLimit> memory_limits;
  bool has_default_budget = false;  // Its share of those limits replaces settings.memory_budget.
  // All ranks must agree on these two, as on size and copies.
  Generation first_generation{1};
  uint64_t snapshot_id = 0;          // Of the snapshot to restore; 0 for none.
  bool has_series = false;           // Then rank 0 must have one too.
  std::optional<uint32_t> restarts;  // Of this rank, if its launcher counts them.
  std::string turn;  // As in StoreOwner, if a launcher has started it for the store in `dir`.
  // If set, one rank asks this in place of those two once all ranks have arrived. A StartError
  // fails the start on all of them. See bootstrap/outset_choice.h.
  std::function<Outset(const OutsetQuestion&)> choose_outset;
  std::function<SeriesExtents()> look_at_series;  // Set with it. It never throws.
  // Whether a restart could help to load the job's snapshot. If unset, snapshot_id says so.
  std::function<bool(const RestoreSource&)> has_snapshot;
  bool is_stand_in = false;  // For a process that had left; see command/launcher/stand_ins.h.
  Duration open_timeout = std::chrono::seconds(120);
  // On the rank that is about to put a new store on record. A StartError fails the start.
  std::function<void(const View&)> on_proposed;
  std::function<bool()> interrupted;  // Polled on the opening thread; true ends the wait.

  // Runs on whichever thread drives the rank, and must neither block nor call the rank.
  std::function<Outcome(const Peer& peer, RangeId range, std::string_view description)> snapshot;
  std::function<SaveStats()> save_stats;     // Likewise.
  std::function<void()> on_sealed_for_good;  // Likewise.
  // Runs on a thread of its own, perhaps even after shutdown, so it must own what it uses.
  std::function<void(std::string_view line)> log;
  // Likewise, once a view has let this rank go, whether it has left or was drained.
  std::function<void(uint64_t launch, Incarnation)> on_released;
  // Likewise, before this rank puts back the job's record, which has been removed.
  std::function<void()> on_record_lost;

  [[nodiscard]] uint64_t hash_of_limits() const {
    std::string text;
    for (const PrefixLimit& limit : settings.limits) {
      text +=
          limit.prefix + '=' + std::to_string(limit.bytes) + '+' + std::to_string(limit.ppm) + ',';
    }
    return text.empty() ? 0 : hash_of(text);
  }
  void renumber(const Numbering& with) {
    if (!with.has_thin_ranks()) return;
    numbering = with;
    rank = with.in_store(rank).value;
    size = with.storers();
  }
  // Launchers count as the program does.
  [[nodiscard]] Rank programs_rank() const { return {numbering.in_program({rank})}; }
  [[nodiscard]] uint32_t programs_size() const { return size + numbering.thin_ranks(); }
  [[nodiscard]] uint64_t fixed_budget() const {
    return has_default_budget ? 0 : settings.memory_budget;
  }
};

}  // namespace holdfast::core
