#pragma once

#include <vector>

#include "sim/cluster.h"

namespace holdfast::sim {

// The data that a large job starts with. It is put straight into the holders' tables, as if
// restored from a snapshot: writing terabytes through the protocol would only measure patience.
class Stock {
 public:
  static constexpr Generation kGeneration{1};  // The job must start above it.

  Stock(Cluster& cluster, uint64_t block_bytes, uint64_t ledger_entries, uint64_t seed);
  // Puts one key on all its holders. `number` is above zero, and differs from key to key.
  static void store(Cluster& cluster, const std::string& key, uint64_t number, const Value& value);

  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] uint64_t keys() const { return keys_; }
  // How many listed, living holders lack some of it.
  [[nodiscard]] uint64_t incomplete_copies() const;

 private:
  Cluster& cluster_;
  std::vector<uint64_t> version_sums_;  // By range.
  uint64_t bytes_ = 0;
  uint64_t keys_ = 0;
};

}  // namespace holdfast::sim
