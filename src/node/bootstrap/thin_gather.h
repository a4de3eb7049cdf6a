#pragma once

#include "node/bootstrap/rank_config.h"
#include "node/directory/directory.h"

// A start by all-gather in a job with thin ranks. Only storers have anything to say, but every
// rank of the communicator must make each call.
namespace holdfast::core {

// From the nodes of all ranks, while `config` still has the program's numbers. Throws StartError on
// all of them unless each node has the same number of consecutive ranks.
Numbering gather_numbering(const RankConfig& config, uint32_t storers_per_node);

class ThinGather {
 public:
  explicit ThinGather(const RankConfig& config);  // With the store's numbers.

  // What a storer starts with. It must not outlive this.
  [[nodiscard]] AllGather among_storers() const;
  // A storer calls one of these once its start has ended. The first throws if another's has failed.
  void announce(const Secret& secret, const Address& own) const;
  void announce_failure(const std::string& why) const;

  // A thin rank's whole part. Throws StartError if a storer could not start.
  [[nodiscard]] JobRecord follow() const;

 private:
  // Each call of the storers is preceded by its size, and 0 follows the last.
  [[nodiscard]] size_t agree_on_size(size_t own) const;
  [[nodiscard]] std::vector<Address> gather_addresses(const Address& own) const;

  Numbering numbering_;
  mutable bool has_ended_ = false;  // The storers' calls.
  RankConfig program_;              // Only its rank, size and all-gather.
};

}  // namespace holdfast::core
