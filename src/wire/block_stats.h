#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "base/types.h"

namespace holdfast::core {

// Coded blocks, as their primaries count them, and fragments, as their keepers do.
struct BlockStats {
  static constexpr size_t kMostLostKeys = 64;

  uint64_t coded = 0;
  uint64_t coded_bytes = 0;
  uint64_t uncounted = 0;     // Those for which the figures below are out of date.
  uint64_t thin = 0;          // Promise 1 holds for them, but the odds at 5% do not.
  uint64_t unsafe = 0;        // Not lost, but the loss of two nodes or a domain could take them.
  uint64_t out_of_reach = 0;  // Those of the unsafe with too few fragments on ranks that are up.
  uint64_t lost = 0;
  std::vector<std::pair<std::string, Version>> lost_keys;  // Some of those.
  // Fragments that are up, beyond those that a block needs. Lost blocks do not count.
  uint32_t fewest_spare = UINT32_MAX;
  uint64_t fragments = 0;
  uint64_t fragment_bytes = 0;
  uint32_t counted_ranges =
      0;             // Those whose primaries have all their heads, and have counted them.
  Epoch counted_in;  // The oldest view of those counts.
  HOLDFAST_FIELDS(coded, coded_bytes, uncounted, thin, unsafe, out_of_reach, lost, lost_keys,
                  fewest_spare, fragments, fragment_bytes, counted_ranges, counted_in)

  void add(const BlockStats& other) {
    using Self = BlockStats;
    for (const auto figure :
         {&Self::coded, &Self::coded_bytes, &Self::uncounted, &Self::thin, &Self::unsafe,
          &Self::out_of_reach, &Self::lost, &Self::fragments, &Self::fragment_bytes}) {
      this->*figure += other.*figure;
    }
    if (other.counted_ranges > 0 && (counted_ranges == 0 || other.counted_in < counted_in)) {
      counted_in = other.counted_in;
    }
    counted_ranges += other.counted_ranges;
    fewest_spare = std::min(fewest_spare, other.fewest_spare);
    for (const auto& key : other.lost_keys) {
      if (lost_keys.size() < kMostLostKeys) lost_keys.push_back(key);
    }
  }
};

}  // namespace holdfast::core
