#pragma once

#include <vector>

#include "base/prefix_limit.h"
#include "protocol/flow/deadlines.h"

namespace holdfast::core {

struct Settings {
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
