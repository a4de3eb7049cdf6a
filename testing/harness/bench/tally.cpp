#include "testing/harness/bench/tally.h"

#include <algorithm>

namespace holdfast::bench {

void Tally::merge(const Tally& other) {
  latency.merge(other.latency);
  gets += other.gets;
  puts += other.puts;
  errors += other.errors;
  wrong += other.wrong;
  if (first_problem.empty()) first_problem = other.first_problem;
  seconds = std::max(seconds, other.seconds);
  cpu_seconds += other.cpu_seconds;
  bursts_ms.resize(std::max(bursts_ms.size(), other.bursts_ms.size()));
  std::ranges::transform(other.bursts_ms, bursts_ms, bursts_ms.begin(), std::ranges::max);
}

nlohmann::ordered_json summarize(const Tally& tally, size_t value_bytes) {
  const auto calls = static_cast<double>(tally.gets + tally.puts);
  const auto quantile_us = [&](double share) {
    return static_cast<double>(tally.latency.quantile(share).count()) / 1e3;
  };
  nlohmann::ordered_json summary{
      {"gets", tally.gets},
      {"puts", tally.puts},
      {"errors", tally.errors},
      {"wrong", tally.wrong},
      {"calls_per_s", calls / tally.seconds},
      {"gb_per_s", calls * static_cast<double>(value_bytes) / tally.seconds / 1e9},
      {"p50_us", quantile_us(0.5)},
      {"p99_us", quantile_us(0.99)},
      {"max_us", quantile_us(1)},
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
