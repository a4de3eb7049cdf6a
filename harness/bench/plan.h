#pragma once

#include <string>

#include "harness/bench/client.h"
#include "tools/launcher/job.h"

namespace CLI {
class App;
}

namespace holdfast::bench {

// One run: the same for Holdfast and for its peer.
struct Plan {
  std::string mode = "closed";
  Mix mix{.keys = 0};  // With no keys given, see sized_mix().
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
  // `mix`, by default with a million keys, or fewer if they would pass 2 GiB.
  [[nodiscard]] Mix sized_mix() const;
};

// Runs this program once for each rank, with the same arguments and --in-job. Returns 0 if they
// all do.
int launch_clients(tools::JobOptions options);
// Confines the calling thread, and those that it starts later, to one of its cores.
void pin_to_core(uint32_t rank);

}  // namespace holdfast::bench
