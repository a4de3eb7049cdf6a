#pragma once

#include "kademlia/layout.h"

namespace holdfast::core {

// The most ranges that any rank holds, at launch or after the loss of any one domain or node.
// Ranges move whole, and to the closest ranks, so a few ranks may get twice what they had.
uint32_t most_ranges_after_a_loss(const Layout& layout);

// The bytes of a budget with which `data` fits on every rank, also after such a loss. Keys fall
// into ranges by chance, and the chance that some rank still overflows is under 1 in 1,000.
double budget_for(const Layout& layout, double data, double largest_value);

}  // namespace holdfast::core
