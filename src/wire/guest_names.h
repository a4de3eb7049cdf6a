#pragma once

#include "base/types.h"

// Guests write under names beyond those of all ranks. Each rank has its own to lend.
namespace holdfast::core {

// The highest of all is left for kRewriter.
constexpr uint32_t guest_names_per_rank(uint32_t ranks) { return (UINT32_MAX - kMaxRanks) / ranks; }

constexpr Rank guest_name(Rank gateway, uint32_t index, uint32_t ranks) {
  return Rank{kMaxRanks + index * ranks + gateway.value};
}

// The rank itself, or the gateway that lends the name.
constexpr Rank rank_behind(Rank name, uint32_t ranks) {
  return name.value < kMaxRanks ? name : Rank{(name.value - kMaxRanks) % ranks};
}

}  // namespace holdfast::core
