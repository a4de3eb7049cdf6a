#pragma once

#include <vector>

#include "kademlia/layout.h"

namespace holdfast::core {

// Every rank in the order that its ID will have: by plane, then group, then place in the group.
struct IdOrder {
  std::vector<Rank> ranks;
  std::vector<uint32_t> group_starts;  // Places in `ranks`, rising from 0 to its size.
};

// Ranks with neighbouring IDs hold the same ranges, so this order decides the replica sets. Nodes
// are dealt into groups of about layout.copies(), and plane n is the nth rank of every node. All
// planes use the same groups, which keeps the sets of nodes that share data few. Each plane
// shuffles them differently, so that a lost node is rebuilt by many others. Reads only the layout's
// hardware and copies.
IdOrder order_ranks(const Layout& layout);

}  // namespace holdfast::core
