#include "testing/harness/chaos/tidewater.h"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::harness {
namespace {

constexpr double kScriptSeconds = 300;
constexpr uint64_t kBlockBytesPerRank = 250'000'000;

}  // namespace

void set_tidewater_load(Plan& plan) {
  plan.is_acceptance = true;
  plan.seconds = kScriptSeconds;
  plan.block_bytes = kBlockBytesPerRank * plan.shape.ranks();
  plan.storing_rate = std::max(plan.storing_rate, plan.block_bytes / 10);
  plan.skew = 0.8;
  plan.guests = 1;
  // Enough to time a stall to 0.1 s, and in a large job under 3% of its calls.
  plan.probe_rate = std::max(10.0 / plan.shape.ranks_per_node, 1.0);
  plan.sample = std::max(plan.shape.ranks() / 16, 1U);
}

void add_tidewater_script(Plan& plan, bool can_drop_packets) {
  const uint32_t chassis = plan.shape.nodes_per_domain;
  if (plan.shape.nodes <= 2 * uint64_t{chassis} || plan.shape.nodes < 6) {
    throw std::invalid_argument("--tidewater needs at least six nodes in at least three domains");
  }
  const double scale = plan.seconds / kScriptSeconds;
  const auto add = [&](std::string_view what, double at, double length) {
    plan.faults.push_back(
        fmt::format("{}@{:.3f}+{:.3f}", what, at * scale, length * std::min(scale, 1.0)));
  };
  if (plan.has_blocks()) plan.bursts.insert(plan.bursts.end(), {15 * scale, 235 * scale});
  if (plan.outside_faults.empty()) {
    add(can_drop_packets ? "partition:domain=1" : "pause:domain=1", 45, 45);
  }
  add("pause:random=1", 110, 20);
  add("slow:random=1", 140, 20);
  add("kill:group=2", 180, 15);
  add("kill:percent=5", 230, 15);
}

}  // namespace holdfast::harness
