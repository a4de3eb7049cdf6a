#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "testing/harness/faults/fault.h"
#include "testing/sim/network/hardware.h"

namespace holdfast::sim {

using Report = nlohmann::ordered_json;

// A job like Tidewater, at any size. The defaults are Tidewater's.
struct ScaleOptions {
  uint32_t nodes = 2000;
  uint32_t ranks_per_node = 8;
  uint32_t thin_per_node = 0;  // Beside those. The job then closes at the end.
  uint32_t nodes_per_domain = 64;
  uint32_t copies = 0;
  bool codes_blocks = false;
  uint64_t memory_mebibytes = 8192;  // The budget of a rank.
  uint32_t links = 384;
  LinkOptions link;
  double drop_share = 0;  // Of messages. TCP resends each, which holds its connection up to 400 ms.

  // What each rank holds one copy of at the start. Block bytes are counted and not stored.
  uint64_t block_megabytes = 250;
  uint32_t ledger_entries = 100;  // Tidewater has 2,500, which are under 0.1% of its bytes.

  double peak_calls = 750'000.0 / 16'000;  // A second, for a rank. A fifth are puts.
  // The peak lasts from the start until this long after each fault, or until every key is
  // usable if that is later, and then drops to a share.
  double peak_seconds = 3;
  double calm_share = 0.02;

  double block_calls = 0;      // A second, for a rank, through the faults. Half are puts.
  std::vector<double> bursts;  // The seconds at which every rank overwrites blocks,
  uint32_t burst_blocks = 16;  // and how many.

  std::vector<harness::Fault> faults;
  double seconds = 0;  // The least to run for. A run always goes on until copies are full.
  bool hot_keys = false;
  uint64_t seed = 1;
};

// Measures the job idle, at its peak, and through the faults. The report's "ok" is false if a
// promise was broken.
Report run_at_scale(const ScaleOptions& options);

}  // namespace holdfast::sim
