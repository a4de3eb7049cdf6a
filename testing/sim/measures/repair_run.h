#pragma once

#include "testing/sim/measures/overload.h"

namespace holdfast::sim {

// A job with data loses holders of one range, with or without a flood of calls on that data.
struct RepairOptions {
  // Of these, the job's shape and links, the calls and their `load` apply. With no load there is
  // no flood.
  OverloadOptions job{.nodes = 40, .link{.gigabits = 0.01, .queue_ms = 64}, .value_bytes = 4000};
  double range_megabytes = 4;
  uint32_t block_bytes = 0;  // If not 0, the data is in values of this size, beside the calls'.
  uint32_t victims = 2;      // Their nodes are killed,
  bool leave = false;        // or they leave.
  double patience = 120;     // Seconds.
};

// Times the return of the keys and of full copies, and gives the least that the links would allow.
// The report's "ok" is false if repair did not end or a promise was broken.
Report run_repair(const RepairOptions& options);

}  // namespace holdfast::sim
