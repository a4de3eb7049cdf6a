#pragma once

#include "testing/sim/cluster.h"

namespace holdfast::sim {

// In some seeds, has the system refuse memory to ranks at random, whatever other faults they have.
class MemoryFaults {
 public:
  MemoryFaults(Cluster& cluster, Span storm, uint64_t seed);

  void heal();  // For good.

 private:
  void plan_next();
  void strike();

  Cluster& cluster_;
  Dice dice_;
  Span mean_gap_;
  bool healed_ = false;
};

}  // namespace holdfast::sim
