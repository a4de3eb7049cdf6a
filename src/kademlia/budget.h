#pragma once

#include <span>

#include "kademlia/layout.h"

namespace holdfast::core {

// The most ranges that any rank holds, at launch or after the loss of any one domain or node.
// Ranges move whole, and to the closest ranks, so a few ranks may get twice what they had.
uint32_t most_ranges_after_a_loss(const Layout& layout);

// The bytes of a budget with which `data` fits on every rank, also after such a loss. Keys fall
// into ranges by chance, and the chance that some rank still overflows is under 1 in 1,000.
double budget_for(const Layout& layout, double data, double largest_value);

// What a job can store, counting one copy. Ranges are dealt out by rank, whatever the budgets.
struct Fill {
  double bytes = 0;       // Until the first rank is full,
  Rank first;             // which is this one.
  double even_bytes = 0;  // If all ranks filled up together.

  [[nodiscard]] bool is_uneven() const { return bytes < 0.8 * even_bytes; }
};
Fill fill_of(const Layout& layout, std::span<const uint64_t> budgets);

// For the log. Empty unless uneven nodes shrink the store.
std::string describe_capacity(const Layout& layout, std::span<const uint64_t> budgets);

}  // namespace holdfast::core
