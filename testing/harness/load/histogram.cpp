#include "testing/harness/load/histogram.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numeric>

namespace holdfast::harness {

// Each doubling of the latency has this many buckets.
constexpr uint64_t kSteps = 64;

void Histogram::add(std::chrono::nanoseconds latency) {
  const auto time = static_cast<uint64_t>(std::max<int64_t>(latency.count(), 0));
  const auto shift = static_cast<uint64_t>(std::bit_width(time / (2 * kSteps)));
  const size_t bucket = shift * kSteps + (time >> shift);
  if (bucket >= counts.size()) counts.resize(bucket + 1);
  ++counts[bucket];
}

void Histogram::merge(const Histogram& other) {
  counts.resize(std::max(counts.size(), other.counts.size()));
  std::ranges::transform(other.counts, counts, counts.begin(), std::plus{});
}

std::chrono::nanoseconds Histogram::quantile(double share) const {
  double left = std::ceil(share * std::accumulate(counts.begin(), counts.end(), 0.0));
  for (size_t bucket = 0; bucket < counts.size(); ++bucket) {
    left -= static_cast<double>(counts[bucket]);
    const uint64_t shift = std::max<uint64_t>(bucket / kSteps, 1) - 1;
    if (left <= 0) return std::chrono::nanoseconds((bucket - shift * kSteps + 1) << shift);
  }
  return {};
}

}  // namespace holdfast::harness
