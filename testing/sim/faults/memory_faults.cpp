#include "testing/sim/faults/memory_faults.h"

#include <fmt/format.h>

namespace holdfast::sim {
namespace {

constexpr double kShareOfSeeds = 0.15;

}  // namespace

MemoryFaults::MemoryFaults(Cluster& cluster, Span storm, uint64_t seed)
    : cluster_(cluster), dice_(seed), mean_gap_(storm / dice_.one_of({3, 10, 30})) {
  if (dice_.chance(kShareOfSeeds)) plan_next();
}

void MemoryFaults::plan_next() {
  cluster_.agenda().after(dice_.up_to(2 * mean_gap_), [this] {
    if (healed_) return;
    strike();
    plan_next();
  });
}

void MemoryFaults::strike() {
  const double share = dice_.one_of({0.15, 0.15, 0.5, 1.0});
  const bool lifts = dice_.chance(0.4);
  for (Process& process : cluster_.processes()) {
    if (!process.live() || !dice_.chance(share)) continue;
    if (lifts) {
      process.memory().lift();
      cluster_.note(process, "has memory again");
      continue;
    }
    const uint64_t bytes = dice_.one_of({0, 0, 1 << 10, 100 << 10, 1 << 20, 8 << 20});
    const bool critical = bytes == 0 && dice_.chance(0.4);
    process.memory().limit(bytes, critical);
    cluster_.note(process, fmt::format("gets {} bytes of memory{}", bytes,
                                       critical ? ", and half its reserve is gone" : ""));
  }
}

void MemoryFaults::heal() {
  healed_ = true;
  for (Process& process : cluster_.processes()) process.memory().lift();
}

}  // namespace holdfast::sim
