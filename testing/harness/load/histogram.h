#pragma once

#include <chrono>
#include <vector>

#include "base/types.h"

namespace holdfast::harness {

// Latencies, to within 2%.
struct Histogram {
  std::vector<uint64_t> counts;  // By bucket.

  void add(std::chrono::nanoseconds latency);
  void merge(const Histogram& other);
  // The latency that `share` of the calls did not pass, rounded up. 0 if there were none.
  [[nodiscard]] std::chrono::nanoseconds quantile(double share) const;
  HOLDFAST_FIELDS(counts)
};

}  // namespace holdfast::harness
