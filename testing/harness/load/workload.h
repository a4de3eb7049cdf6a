#pragma once

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <span>
#include <string>
#include <string_view>

#include "protocol/kademlia/layout.h"
#include "wire/call.h"

namespace holdfast::harness {

// SplitMix64. Unlike the standard distributions, it gives the same draws with every compiler.
class Random {
 public:
  explicit Random(uint64_t seed) : state_(seed) {}
  uint64_t next() { return mix(state_ += 0x9e3779b97f4a7c15); }
  uint64_t below(uint64_t bound) { return (static_cast<__uint128_t>(next()) * bound) >> 64; }
  double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }  // In [0, 1).
  // Seconds until the next of events that come at random, `rate` a second.
  double gap(double rate) { return -std::log1p(-fraction()) / rate; }
  static constexpr uint64_t mix(uint64_t bits) {
    bits = (bits ^ (bits >> 30)) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ (bits >> 27)) * 0x94d049bb133111eb;
    return bits ^ (bits >> 31);
  }

 private:
  uint64_t state_;
};

// Draws from 0 to count - 1, with odds in proportion to 1 / (n + 1)^skew. Needs no table.
class Zipf {
 public:
  Zipf(uint64_t count, double skew);  // A skew of 0 is uniform.
  uint64_t draw(Random& random) const;

 private:
  [[nodiscard]] double integral(double x) const;
  [[nodiscard]] double inverse(double area) const;
  uint64_t count_;
  double skew_, low_, high_;
};

// A stamped value names its key, its size and the write that made it, and the rest follows from
// those, so a reader can check it alone. `stamp` should be unique in the run.
inline constexpr size_t kStampBytes = 16;
void fill_value(std::span<char> bytes, std::string_view key, uint64_t stamp);
core::Value make_value(std::string_view key, uint64_t stamp, size_t size);
bool is_valid_value(std::string_view bytes, std::string_view key);
uint64_t stamp_of(std::string_view bytes);

// For each range, the number of a probe key that falls in it.
std::vector<uint32_t> find_probes(const core::Layout& layout);
std::string probe_key(uint32_t number);

// The relative frequency of each call.
struct Mix {
  double get = 80;
  double put = 20;
  double put_if = 0;
  double erase = 0;
  double erase_if = 0;
  double add = 0;  // On the counters.
  double wait = 0;
};

struct WorkloadOptions {
  std::string prefix = "key/";
  uint64_t keys = 1'000'000;
  double skew = 0.99;
  Mix mix;
  uint64_t counters = 4;
  size_t min_value_bytes = 128;  // At least kStampBytes. Sizes are log-uniform.
  size_t max_value_bytes = 128;
  bool hollow = false;  // Large values keep only their stamp: see Value::hollow.
  core::Duration wait_timeout = std::chrono::milliseconds(200);
};

// One client's calls: a pure function of its arguments and of the outcomes that it observes.
class Workload {
 public:
  // Each process of a run needs its own `client`, below 2^24. Throws std::invalid_argument.
  Workload(WorkloadOptions options, uint64_t seed, uint32_t client);

  core::Call next();
  // The kind of the next call and its key's index, for a client that keeps its own buffers.
  std::pair<core::Op, uint64_t> choose();
  core::Call put(uint64_t index);  // Of one key, to load it.
  // Remembers the version, for later conditional writes and waits. The memory is bounded.
  void observe(std::string_view key, const core::Outcome& outcome);

  [[nodiscard]] std::string key(uint64_t index) const;      // The prefix and 8 or more digits.
  [[nodiscard]] std::string counter(uint64_t index) const;  // The prefix, "count/" and digits.

 private:
  core::Value value_for(std::string_view key);

  WorkloadOptions options_;
  Random random_;
  Zipf zipf_;
  uint64_t stamp_;
  absl::flat_hash_map<std::string, core::Version> versions_;
};

}  // namespace holdfast::harness
