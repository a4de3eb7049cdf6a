#include "node/bootstrap/memory_shares.h"

#include <algorithm>
#include <map>

#include "wire/codec.h"

namespace holdfast::core {
namespace {

uint64_t least_of(std::span<const MemoryLimit> limits) {
  uint64_t least = UINT64_MAX;
  for (const MemoryLimit& limit : limits) least = std::min(least, limit.bytes);
  return least;
}

// Without a boot ID, only its addresses tell a machine from the others.
std::string machine_key(const MachineFacts& rank) {
  return rank.kernel.empty() ? encode(rank.addresses) : rank.kernel;
}

}  // namespace

std::vector<MemoryShare> memory_shares(std::span<const MachineFacts> ranks) {
  struct Sharers {
    uint32_t all = 0;
    std::map<uint64_t, uint32_t> by_scope;
  };
  std::map<std::string, Sharers> machines;
  for (const MachineFacts& rank : ranks) {
    Sharers& sharers = machines[machine_key(rank)];
    ++sharers.all;
    for (const MemoryLimit& limit : rank.memory_limits) ++sharers.by_scope[limit.scope];
  }
  std::vector<MemoryShare> shares;
  for (const MachineFacts& rank : ranks) {
    Sharers& sharers = machines[machine_key(rank)];
    MemoryShare share{UINT64_MAX, least_of(rank.memory_limits), sharers.all};
    for (const auto& [scope, bytes] : rank.memory_limits) {
      share.bytes = std::min(share.bytes, scope == 0 ? bytes : bytes / sharers.by_scope[scope]);
    }
    shares.push_back(share);
  }
  return shares;
}

uint64_t share_after_restart(const MemoryShare& at_launch, std::span<const MemoryLimit> limits,
                             uint32_t ranks_on_machine) {
  const auto ratio = [](uint64_t part, uint64_t whole) {
    return part < whole ? static_cast<double>(part) / static_cast<double>(whole) : 1;
  };
  return static_cast<uint64_t>(static_cast<double>(at_launch.bytes) *
                               ratio(least_of(limits), at_launch.least_limit) *
                               ratio(at_launch.ranks_on_machine, ranks_on_machine));
}

uint64_t default_memory_budget(uint64_t share) { return std::max(share / 4, kLeastMemory); }

std::vector<uint64_t> memory_budgets(std::span<const Registration> ranks,
                                     std::span<const MemoryShare> shares) {
  std::vector<uint64_t> budgets;
  for (size_t rank = 0; rank < ranks.size(); ++rank) {
    const uint64_t given = ranks[rank].budget;
    budgets.push_back(given != 0 ? given : default_memory_budget(shares[rank].bytes));
  }
  return budgets;
}

}  // namespace holdfast::core
