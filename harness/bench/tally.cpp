#include "harness/bench/tally.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <functional>
#include <numeric>

namespace holdfast::bench {
namespace {

// Each doubling of the latency has this many buckets.
constexpr uint64_t kSteps = 64;

size_t bucket_of(uint64_t nanoseconds) {
  const auto shift = static_cast<uint64_t>(std::bit_width(nanoseconds / (2 * kSteps)));
  return shift * kSteps + (nanoseconds >> shift);
}

uint64_t end_of(size_t bucket) {
  const uint64_t shift = std::max<uint64_t>(bucket / kSteps, 1) - 1;
  return (bucket - shift * kSteps + 1) << shift;
}

template <class Number, class Combine>
void merge_each(std::vector<Number>& into, const std::vector<Number>& from, Combine combine) {
  into.resize(std::max(into.size(), from.size()));
  std::transform(from.begin(), from.end(), into.begin(), into.begin(), combine);
}

}  // namespace

void Histogram::add(Nanoseconds latency) {
  const size_t bucket = bucket_of(static_cast<uint64_t>(std::max<int64_t>(latency.count(), 0)));
  if (bucket >= counts_.size()) counts_.resize(bucket + 1);
  ++counts_[bucket];
}

void Histogram::merge(const Histogram& other) { merge_each(counts_, other.counts_, std::plus{}); }

uint64_t Histogram::count() const {
  return std::accumulate(counts_.begin(), counts_.end(), uint64_t{0});
}

double Histogram::quantile_us(double share) const {
  const auto wanted = static_cast<uint64_t>(std::ceil(share * static_cast<double>(count())));
  uint64_t seen = 0;
  for (size_t bucket = 0; bucket < counts_.size(); ++bucket) {
    seen += counts_[bucket];
    if (seen >= wanted) return static_cast<double>(end_of(bucket)) / 1e3;
  }
  return 0;
}

void Tally::merge(const Tally& other) {
  latency.merge(other.latency);
  gets += other.gets;
  puts += other.puts;
  errors += other.errors;
  wrong += other.wrong;
  if (first_problem.empty()) first_problem = other.first_problem;
  seconds = std::max(seconds, other.seconds);
  cpu_seconds += other.cpu_seconds;
  merge_each(bursts_ms, other.bursts_ms, [](double a, double b) { return std::max(a, b); });
}

nlohmann::ordered_json summarize(const Tally& tally, size_t value_bytes) {
  const auto calls = static_cast<double>(tally.gets + tally.puts);
  nlohmann::ordered_json summary{
      {"gets", tally.gets},
      {"puts", tally.puts},
      {"errors", tally.errors},
      {"wrong", tally.wrong},
      {"calls_per_s", calls / tally.seconds},
      {"gb_per_s", calls * static_cast<double>(value_bytes) / tally.seconds / 1e9},
      {"p50_us", tally.latency.quantile_us(0.5)},
      {"p99_us", tally.latency.quantile_us(0.99)},
      {"max_us", tally.latency.quantile_us(1)},
  };
  if (calls > 0 && tally.cpu_seconds > 0) {
    summary["cpu_us_per_call"] = tally.cpu_seconds * 1e6 / calls;
  }
  if (std::vector<double> bursts = tally.bursts_ms; !bursts.empty()) {
    std::ranges::sort(bursts);
    summary["median_burst_ms"] = bursts[bursts.size() / 2];
    summary["worst_burst_ms"] = bursts.back();
  }
  if (!tally.first_problem.empty()) summary["first_problem"] = tally.first_problem;
  return summary;
}

}  // namespace holdfast::bench
