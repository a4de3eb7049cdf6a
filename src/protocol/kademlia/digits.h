#pragma once

#include <algorithm>
#include <bit>

#include "protocol/kademlia/layout.h"

namespace holdfast::core {

// Links that a rank needs beside its contacts: fellow holders, watchers, the council, bulk lanes.
inline constexpr uint32_t kReservedLinks = 40;

// How routes read an ID. Each hop but the last fixes one digit, and the last goes straight to the
// target. All ranks of a job derive the same digits from the link budget.
struct Digits {
  uint32_t bits = 1;
  uint32_t count = 0;
  uint32_t links = 0;  // An estimate of the most that routing gives a rank, in and out.

  // The fewest hops that fit the budget, or one-bit digits if nothing fits.
  static Digits choose(const Layout& layout, uint32_t link_budget);

  [[nodiscard]] uint32_t hops() const { return count + 1; }
  // The first digit in which the IDs differ, or `count` if they share them all.
  [[nodiscard]] uint32_t level(KademliaId a, KademliaId b) const {
    return std::min(static_cast<uint32_t>(std::countl_zero(distance(a, b))) / bits, count);
  }
  [[nodiscard]] uint32_t digit(KademliaId id, uint32_t level) const {
    return static_cast<uint32_t>((id.value << (level * bits)) >> (64 - bits));
  }
  // The ranks that share the first `digits` digits of `rank`.
  [[nodiscard]] Block block_of(const Layout& layout, Rank rank, uint32_t digits) const;
  // The rank that `from` passes a message for `target` to while nothing has failed.
  [[nodiscard]] Rank preferred_hop(const Layout& layout, Rank from, Rank target) const;
};

}  // namespace holdfast::core
