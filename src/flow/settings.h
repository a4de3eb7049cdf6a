#pragma once

#include <vector>

#include "base/prefix_limit.h"
#include "flow/deadlines.h"

namespace holdfast::core {

enum class ReadMode : uint8_t {
  kConfirmed,  // Every holder confirms each read. Right whatever clocks do.
  // HOLDFAST_READS=leased: a confirmation lasts 250 ms, so most gets skip the round. That saves two
  // messages for each follower and one round trip. It is off because a get can be old if a paused
  // primary's clock stops, as in a suspended virtual machine, and because writes stall longer after
  // a kill. Turn it on for read-heavy jobs on hosts that are never suspended. See journal/reads.md.
  kLeased,
};

struct Settings {
  ReadMode reads = ReadMode::kConfirmed;
  uint32_t link_budget = 384;
  uint32_t spare_links = 384;  // Walks may keep so many more.
  uint64_t memory_budget = uint64_t{1} << 30;
  Duration call_deadline = kCallDeadline;
  // How long a range that still serves waits for a silent holder before copying elsewhere.
  Duration repair_delay = std::chrono::seconds(30);
  // The bytes a second that a rank sends for repair that is not urgent.
  uint64_t repair_rate = uint64_t{128} << 20;
  std::vector<PrefixLimit> limits;
};

}  // namespace holdfast::core
