#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "protocol/membership/view/view.h"
#include "testing/harness/faults/director.h"
#include "testing/harness/load/workload.h"

namespace holdfast::harness {

// A chaos run. Every machine of a job is given the same plan, and derives the same script from it.
struct Plan {
  tools::Shape shape{.nodes = 16, .ranks_per_node = 2, .nodes_per_domain = 4};
  uint32_t copies = 0;  // 0 leaves these two to the store.
  uint32_t links = 0;
  uint32_t storers = 0;  // Of each node. 0 for all.
  std::vector<std::string> faults;
  std::vector<std::string> outside_faults;  // Somebody else applies these.
  bool beyond_promises = false;             // Keys may stay unusable; answers must still be right.
  bool is_acceptance = false;               // The run must also meet Report::criteria.
  double seconds = 15;
  uint64_t seed = 1;

  // Tidewater's figures for one rank.
  uint64_t ledger_per_rank = 2500;
  double rate = 47;
  double skew = 0.99;
  uint64_t block_bytes = uint64_t{64} << 20;   // In the whole job, one copy.
  uint64_t largest_block = uint64_t{8} << 20;  // Also the size of those of "saturate".
  uint64_t fill_to_bytes = 0;  // If set, more blocks are stored between the load and the audit.
  double audit_seconds = 0;    // At full speed, it can crowd out the weakest machine's own calls.
  double block_rate = 0.05;
  // Bytes of blocks a second that the whole job stores outside the load. The default suits one
  // host.
  uint64_t storing_rate = uint64_t{512} << 20;

  std::vector<double> bursts;  // The seconds at which every rank rewrites blocks,
  uint32_t burst_blocks = 16;  // and how many.
  uint32_t guests = 0;  // So many ranks of each node make their calls through a guest's handle.

  double probe_rate = 20;  // Calls a second on each range.
  uint64_t sample = 1;     // The history holds one key in this many.
  double start_at = 0;     // Unix time. If 0, the load starts once every rank has its data stored.
  bool costs = false;      // Whether to measure what a rank uses, idle and under load.
  static constexpr Duration kPrelude = std::chrono::seconds(11);  // What that adds before the load.

  void validate() const;  // Throws std::invalid_argument.

  [[nodiscard]] core::Numbering numbering() const;
  [[nodiscard]] Duration length() const;
  [[nodiscard]] Duration burst_time(size_t burst) const;
  [[nodiscard]] Duration tick() const;  // The timeline's resolution.

  // The ledger and the blocks are stored first and never erased. The hot keys see every call.
  [[nodiscard]] WorkloadOptions ledger() const;
  [[nodiscard]] WorkloadOptions blocks() const;
  [[nodiscard]] WorkloadOptions hot() const;
  [[nodiscard]] uint64_t fill_bytes() const {
    return fill_to_bytes > 0 ? fill_to_bytes - block_bytes : 0;
  }
  [[nodiscard]] uint64_t fill_blocks() const;  // Their numbers follow those of blocks().
  [[nodiscard]] Duration storing_time(uint64_t bytes) const;
  [[nodiscard]] bool has_blocks() const { return block_bytes > 0; }
  [[nodiscard]] double hot_rate() const;  // Of one rank.
  [[nodiscard]] bool records(std::string_view key) const;
  [[nodiscard]] uint64_t audited_keys() const;
};

std::string to_json_text(const Plan& plan);
Plan plan_from_json_text(std::string_view text);

// What follows from a plan and the job's layout.
struct Script {
  std::vector<PlannedFault> faults;  // By time.
  std::vector<uint32_t>
      probes;  // For each range, the number of a key that falls in it. Thin ranks add keys.
  core::Rank observer;  // Records the views. It is one that no fault strikes, if possible.
  core::ViewPtr view;   // At launch. It has the store's numbers, and all else the program's.
  uint32_t copies = 0;

  explicit Script(const Plan& plan);  // Throws std::invalid_argument.
};

inline constexpr std::string_view kControlPrefix = "chaos/";  // The workers' own coordination.
inline constexpr std::string_view kBurstPrefix = "burst/";
std::string burst_key(core::NodeId node);

}  // namespace holdfast::harness
