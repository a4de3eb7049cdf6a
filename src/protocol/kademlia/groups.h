#pragma once

#include <vector>

#include "protocol/kademlia/layout.h"

namespace holdfast::core {

// Every rank in the order that its ID will have: by section, plane, crew, group and seat.
struct IdOrder {
  std::vector<Rank> ranks;
  // Places in `ranks`, each rising from 0 to its size.
  std::vector<uint32_t> section_starts;
  std::vector<uint32_t> crew_starts;
  std::vector<uint32_t> group_starts;
  std::vector<uint32_t> columns;  // By node: its number within its section.
};

// Ranks with neighbouring IDs hold the same ranges, so this order decides the replica sets. Nodes
// are dealt into groups of about layout.copies(), and plane n is the nth rank of every node. All
// planes use the same groups, which keeps the sets of nodes that share data few. Each plane
// shuffles them differently, so that a lost node is rebuilt by many others.
//
// Up to five groups form a crew, which keeps the fragments of its ranges' coded blocks. All planes
// use the same crews too.
//
// A job of over 512 nodes is first cut into sections of whole groups, each with a share of every
// domain. All the ranks of a node then have their neighbours by ID on the nodes of one section.
// Reads only the layout's hardware and copies.
IdOrder order_ranks(const Layout& layout);

}  // namespace holdfast::core
