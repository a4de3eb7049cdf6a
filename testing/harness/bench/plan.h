#pragma once

#include <string>

#include "command/launcher/job.h"
#include "testing/harness/bench/client.h"

namespace CLI {
class App;
}

namespace holdfast::bench {

// One run: the same for Holdfast and for its peer.
struct Plan {
  std::string mode = "closed";
  uint32_t keys = 0;  // If 0, a million, or fewer if they would pass 2 GiB.
  size_t value_bytes = 128;
  double get_share = 0.8;
  double skew = 0.99;
  double seconds = 5;
  double warm_up_seconds = 1;
  uint32_t in_flight = 32;
  bool batches = false;
  double rate_per_client = 47;
  double burst_period_seconds = 0.25;
  double blocks_per_second = 0;
  size_t block_bytes = size_t{8} << 20;
  uint32_t clients = 0;
  bool pin = false;
  bool in_job = false;
  bool json = false;

  void declare(CLI::App& app);
  [[nodiscard]] harness::WorkloadOptions load() const;
  [[nodiscard]] harness::WorkloadOptions blocks(uint32_t ranks) const;
};

// Runs this program once for each rank, with the same arguments and --in-job. Returns 0 if they
// all do.
int launch_clients(tools::JobOptions options);
// Confines the calling thread, and those that it starts later, to one of its cores.
void pin_to_core(uint32_t rank);

}  // namespace holdfast::bench
