#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "wire/view_image.h"

namespace holdfast::core {

// A reset takes a range to at least this generation. So one that was born below it has never been
// reset, in this job or in any that it was restored from.
inline constexpr uint32_t kLeastGenerationOfReset = 1024;

// What a view says about keys that `recover --reset-lost` may have erased.
struct Resets {
  Generation job;       // A restored job begins above every generation of its source.
  uint64_t losses = 0;  // 0 until the first reset. It may also change with a restore.
  uint64_t last = 0;    // Names the last reset, also one before a restore. 0 for none.

  HOLDFAST_FIELDS(job, losses, last)

  Resets() = default;
  Resets(std::span<const RangeState> ranges, uint32_t block_resets, const RestoreSource& source)
      : job(source.first_generation) {
    Generation youngest;
    uint64_t births = 0;
    for (const RangeState& range : ranges) {
      youngest = std::max(youngest, range.born);
      births += range.born.value;
    }
    if (youngest.value >= kLeastGenerationOfReset || block_resets > 0) {
      losses = (uint64_t{job.value} << 40) + births + block_resets;
    }
    last = youngest > job || block_resets > 0 ? losses : source.last_reset;
  }
};

// Those of this job, with those of the jobs that it was restored from.
std::vector<ResetRanges> all_reset_ranges(std::span<const RangeState> ranges,
                                          const RestoreSource& source);

}  // namespace holdfast::core
