#pragma once

#include <map>
#include <vector>

#include "protocol/kademlia/codes.h"
#include "testing/sim/cluster.h"

namespace holdfast::sim {

// The data that a large job starts with. It is put straight into the holders' tables and, if the
// job codes its blocks, onto their keepers, as if restored from a snapshot: writing terabytes
// through the protocol would only measure patience.
class Stock {
 public:
  static constexpr Generation kGeneration{1};  // The job must start above it.

  Stock(Cluster& cluster, uint64_t block_bytes, uint64_t ledger_entries, uint64_t seed);
  // Puts one key on all its holders. `number` is above zero, and differs from key to key.
  static void store(Cluster& cluster, const std::string& key, uint64_t number, const Value& value);

  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] uint64_t keys() const { return keys_; }
  [[nodiscard]] uint64_t blocks() const { return block_sizes_.size(); }
  // The put that would have stored a key. Keys are numbered from 1, and the blocks come first.
  [[nodiscard]] Call put_of(uint64_t number) const;
  // How many listed, living holders lack some of it, or disagree on the overwrites of its blocks.
  [[nodiscard]] uint64_t incomplete_copies() const;

 private:
  [[nodiscard]] std::string key_of(uint64_t number) const;
  // Gives each keeper its fragment, and returns the head.
  Value scatter(RangeId range, const CodeChoice& choice, uint64_t number, const Value& block);

  Cluster& cluster_;
  std::vector<uint32_t> block_sizes_;
  // By their code, their size and their block's checksum.
  std::map<std::tuple<Code, size_t, uint32_t>, std::vector<Value>> fragments_;
  std::vector<uint64_t> version_sums_;  // By range.
  uint64_t bytes_ = 0;
  uint64_t keys_ = 0;
};

}  // namespace holdfast::sim
