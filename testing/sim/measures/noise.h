#pragma once

#include "testing/sim/measures/scale.h"

namespace holdfast::sim {

// Small calls and blocks on weak, noisy machines. The ranks of a node share one core.
struct NoiseOptions {
  uint32_t nodes = 100;
  uint32_t ranks_per_node = 8;
  uint32_t nodes_per_domain = 10;
  uint32_t copies = 5;  // 0 chooses, and codes the blocks.
  LinkOptions link;
  double round_trip_ms = 1;
  double processor_slowdown = 14;

  uint32_t ledger_entries = 100;  // Stored for each rank, and not called.
  uint32_t keys_per_rank = 16;
  double calls = 47;           // A second, for a rank. A fifth are puts.
  uint32_t checked_share = 1;  // Every call on one key or block in so many goes into the history.

  uint64_t block_megabytes = 0;  // Stored for each rank.
  double block_calls = 0;        // A second, for a rank. Half are puts.
  uint32_t burst_blocks = 0;     // Each rank overwrites so many as the noise begins.

  double seconds = 20;
  double freeze_gap = 0;  // A node freezes once in so many seconds, at random. 0 means never.
  double shortest_freeze_ms = 50;
  double longest_freeze_ms = 500;
  uint32_t slow_nodes = 0;
  double slowdown = 3;
  bool is_stolen = false;  // They are slow as their hosts keep that time, and their kernels say so.
  std::vector<harness::Fault> faults;
  uint64_t seed = 1;
};

// A call counts among "other_ranks" if its own node was not slow, frozen or struck meanwhile. A
// rank that only froze is healthy. The report's "ok" is false if a promise was broken.
Report run_noise(const NoiseOptions& options);

}  // namespace holdfast::sim
