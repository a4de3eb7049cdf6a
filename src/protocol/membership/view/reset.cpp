#include "protocol/membership/view/reset.h"

namespace holdfast::core {

std::vector<ResetRanges> all_reset_ranges(std::span<const RangeState> ranges,
                                          const RestoreSource& source) {
  std::vector<ResetRanges> all = source.reset_ranges;
  ResetRanges own{.job_size = static_cast<uint32_t>(ranges.size())};
  const auto earlier = std::ranges::find(all, own.job_size, &ResetRanges::job_size);
  for (RangeId id; id.value < ranges.size(); id = id.next()) {
    if (ranges[id.value].born > source.first_generation ||
        (earlier != all.end() && std::ranges::binary_search(earlier->ranges, id))) {
      own.ranges.push_back(id);
    }
  }
  if (earlier != all.end()) {
    *earlier = std::move(own);
  } else if (!own.ranges.empty()) {
    all.push_back(std::move(own));
  }
  return all;
}

}  // namespace holdfast::core
