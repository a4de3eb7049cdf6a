#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <vector>

#include "protocol/kademlia/layout.h"

namespace holdfast::core {

inline constexpr size_t kMaxSeats = 9;

constexpr size_t majority_of(size_t seats) { return seats / 2 + 1; }

// The best council that the eligible ranks allow: the most seats, an odd number and on distinct
// nodes, of which any one domain's loss leaves a majority; or just the most seats, if no council
// can survive that. Under three nodes, ranks share nodes so that one process can still be lost.
// Eligible `incumbents` come first and keep their order; other ranks go by distance from a fixed
// ID.
std::vector<Rank> seat_council(const Layout& layout, std::span<const Rank> incumbents,
                               absl::FunctionRef<bool(Rank)> eligible);

}  // namespace holdfast::core
