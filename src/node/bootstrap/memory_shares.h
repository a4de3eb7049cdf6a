// How ranks share the memory limits that they are under. Only rank 0 sees them all, at the launch.
#pragma once

#include <span>
#include <vector>

#include "wire/start_messages.h"

namespace holdfast::core {

inline constexpr uint64_t kLeastMemory = 1 << 20;  // Of a budget.

std::vector<MemoryShare> memory_shares(std::span<const MachineFacts> ranks);

// A restart cannot tell which ranks share its limits. So it takes its rank's share of the launch,
// less in proportion if its limits are lower now, or its machine has more ranks.
uint64_t share_after_restart(const MemoryShare& at_launch, std::span<const MemoryLimit> limits,
                             uint32_t ranks_on_machine);

// A rank's budget if the user gives none. Most of its share stays with the application.
uint64_t default_memory_budget(uint64_t share);

std::vector<uint64_t> memory_budgets(std::span<const Registration> ranks,
                                     std::span<const MemoryShare> shares);

}  // namespace holdfast::core
