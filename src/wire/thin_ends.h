#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "base/types.h"

namespace holdfast::core {

// Which of 64 thin ranks have opened, closed or left in their first process. Every rank does, so
// this takes three bits of a view, where anything rarer takes a ThinState. Bits are only added.
struct ThinEnds {
  static constexpr uint32_t kRanks = 64;

  uint32_t group = 0;  // A rank's number, over kRanks.
  uint64_t finished = 0;
  uint64_t left = 0;  // These have finished too.
  uint64_t opened = 0;

  static ThinEnds of(Rank rank, bool has_finished, bool has_left) {
    const uint64_t bit = uint64_t{1} << rank.value % kRanks;
    return {rank.value / kRanks, has_finished ? bit : 0, has_left ? bit : 0, bit};
  }
  bool operator==(const ThinEnds&) const = default;
  HOLDFAST_FIELDS(group, finished, left, opened)
};

// Sorts them, and leaves one for each group.
inline void unite(std::vector<ThinEnds>& all) {
  std::ranges::sort(all, {}, &ThinEnds::group);
  size_t kept = 0;
  for (const ThinEnds each : all) {
    if (kept == 0 || all[kept - 1].group != each.group) all[kept++] = each;
    all[kept - 1].finished |= each.finished;
    all[kept - 1].left |= each.left;
    all[kept - 1].opened |= each.opened;
  }
  all.resize(kept);
}

// The bits of `some` that are in `united` too.
inline ThinEnds common_ends(const std::vector<ThinEnds>& united, ThinEnds some) {
  const auto found = std::ranges::lower_bound(united, some.group, {}, &ThinEnds::group);
  if (found == united.end() || found->group != some.group) return {some.group};
  return {some.group, some.finished & found->finished, some.left & found->left,
          some.opened & found->opened};
}

inline ThinEnds ends_of(const std::vector<ThinEnds>& united, Rank rank) {
  return common_ends(united, ThinEnds::of(rank, /*has_finished=*/true, /*has_left=*/true));
}

}  // namespace holdfast::core
