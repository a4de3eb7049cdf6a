#pragma once

#include <span>

#include "protocol/kademlia/layout.h"

namespace holdfast::core {

// What a job is to store, counting one copy.
struct Contents {
  double bytes = 0;
  double coded_bytes = 0;  // Those in blocks, if the job codes them.
  double largest_value = 0;
};

// Bytes on a rank.
struct MemoryNeeds {
  double mean = 0;
  double fullest = 0;
  // On the fullest rank, at launch or after the loss of one domain or two nodes. Ranges move whole,
  // and to the closest ranks, so a few ranks may get twice the copies that they had.
  double after_a_loss = 0;
  // A budget in which that fits. Keys fall into ranges by chance, and the chance that some rank
  // still overflows is under 1 in 1,000.
  double budget = 0;
};
MemoryNeeds memory_needs(const Layout& layout, const Contents& contents);

// What a job can store in whole copies, counting one. Ranges are dealt out by rank, whatever the
// budgets.
struct Fill {
  double bytes = 0;       // Until the first rank is full,
  Rank first;             // which is this one.
  double even_bytes = 0;  // If all ranks filled up together.
  // Whether equal nodes in equal domains would store much more. Even those do not quite fill up
  // together, unless their number is a multiple of the copies.
  bool is_uneven = false;
};
Fill fill_of(const Layout& layout, std::span<const uint64_t> budgets);

// For the log. Empty unless uneven nodes shrink the store.
std::string describe_capacity(const Layout& layout, std::span<const uint64_t> budgets,
                              bool codes_blocks = false);

}  // namespace holdfast::core
