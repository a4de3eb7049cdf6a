#pragma once

#include "testing/sim/cluster.h"
#include "testing/sim/measures/scale.h"

namespace holdfast::sim {

// The memory that counts against the ranks' budgets: at the start, at its highest, and last.
class Footprint {
 public:
  Footprint(Cluster& cluster, uint64_t budget);
  void sample();
  // `data_bytes` is one copy of all that the job stores.
  [[nodiscard]] Report report(uint64_t data_bytes) const;

 private:
  struct Bytes {
    uint64_t job = 0;
    uint64_t fullest_rank = 0;
    uint64_t fullest_machine = 0;  // The nodes that share a link.
  };

  Cluster& cluster_;
  uint64_t budget_;
  Bytes first_;
  Bytes highest_;
  Bytes last_;
};

}  // namespace holdfast::sim
