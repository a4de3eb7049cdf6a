#pragma once

#include <vector>

#include "kademlia/layout.h"

namespace holdfast::core {

// Every rank in the order that its ID will have: by plane, then group, then seat.
struct Seating {
  std::vector<Rank> ranks;
  std::vector<uint32_t> group_starts;  // Places in `ranks`, rising from 0 to its size.
};

// A plane has one rank of each node. All planes use the same groups of nodes, which keeps replica
// sets few, each under its own shuffle, which makes repair wide. Reads only the layout's hardware
// and copies.
Seating seat_ranks(const Layout& layout);

}  // namespace holdfast::core
