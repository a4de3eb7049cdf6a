#pragma once

#include <optional>

#include "testing/sim/cluster.h"
#include "testing/sim/measures/scale.h"
#include "testing/sim/trace.h"

namespace holdfast::sim {

// More calls than a job can carry. The defaults are one burst of puts on slow links.
struct OverloadOptions {
  uint32_t nodes = 8;
  uint32_t ranks_per_node = 1;
  uint32_t domains = 4;
  uint32_t copies = 0;
  bool codes_blocks = false;
  LinkOptions link{.gigabits = 0.1, .queue_ms = 40};
  double processor_slowdown = 1;
  double round_trip_ms = 0.05;

  uint32_t value_bytes = 16'000;
  bool gets = false;
  double get_share = 0;  // Of a flood of puts, so much is gets instead.
  double skew = 0;       // Zipf's exponent, over all keys.
  uint32_t senders = 0;  // The first so many ranks make the calls; 0 means all.

  double light_calls = 20;  // The small calls beside the flood, of each rank in a second.
  double probes = 0;        // And the small puts that are repeated until they are served.

  // Seconds from the launch to the first call. At first most links have yet to be opened.
  double warm_up = 0.02;

  // Either of these replaces the burst by an open loop of `seconds`.
  double load = 0;  // As a multiple of the capacity, which is measured first.
  double rate = 0;  // Calls a second, of all senders together.
  double seconds = 10;
  uint64_t burst = 2000;  // Calls from each sender.

  // Times count from the first call.
  std::vector<harness::Fault> faults;
  double link_slowdown = 1;
  uint32_t slow_links = 0;  // So many, evenly spread; 0 means all.
  double slow_loss = 0;     // They also lose this share of their packets.
  double slow_from = 2;
  double slow_seconds = 10;

  double patience = 60;  // How many seconds to wait for calm.
  uint64_t seed = 1;
  std::optional<TraceFilter> trace;  // To standard output.
};

Job job_for(const OverloadOptions& options);
// The best goodput of a closed loop of such calls on such a job, in calls a second.
double measure_capacity(const OverloadOptions& options);

// Offers the load beside a light one of small calls, and waits for calm. The report's "ok" is false
// if calm never came or a promise was broken.
Report run_overload(const OverloadOptions& options);

}  // namespace holdfast::sim
