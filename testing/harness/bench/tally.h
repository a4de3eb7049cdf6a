#pragma once

#include <cstdint>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "testing/harness/load/histogram.h"

namespace holdfast::harness {
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Histogram, counts)
}  // namespace holdfast::harness

namespace holdfast::bench {

// What one client saw in one phase, or the sum over clients.
struct Tally {
  harness::Histogram latency;  // Of every call, failed ones too.
  uint64_t gets = 0;           // Those answered rightly.
  uint64_t puts = 0;
  uint64_t errors = 0;
  uint64_t wrong = 0;  // Missing, damaged, another key's, or older than an acknowledged put.
  std::string first_problem;
  double seconds = 0;  // Of the slowest client.
  double cpu_seconds = 0;
  std::vector<double> bursts_ms;  // From each burst's start to its last answer.

  void merge(const Tally& other);

  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Tally, latency, gets, puts, errors, wrong, first_problem, seconds,
                                 cpu_seconds, bursts_ms)
};

// The figures that a report gives for a phase whose values have `value_bytes` bytes.
nlohmann::ordered_json summarize(const Tally& tally, size_t value_bytes);

}  // namespace holdfast::bench
