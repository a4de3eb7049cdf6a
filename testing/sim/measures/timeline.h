#pragma once

#include <vector>

#include "testing/sim/load/load.h"
#include "testing/sim/measures/scale.h"

namespace holdfast::sim {

// What a job went through in each second: its calls' fate, its views, and its traffic.
class Timeline final : public Observer {
 public:
  Timeline(Cluster& cluster, Load& load);
  void on_view(const Process& process) override;

  // The rank is under a fault for so long, and its suspension meanwhile is deserved.
  void excuse(Rank rank, Span length);
  [[nodiscard]] Report report() const;

 private:
  struct Second {
    Span stall{};
    uint64_t errors = 0;
    uint64_t views = 0;
    uint64_t healthy_suspended = 0;
    uint64_t dials = 0;
    uint64_t packets = 0;
  };

  void end_second();

  Cluster& cluster_;
  Load& load_;
  Epoch epoch_;
  std::vector<Rank> suspended_;
  std::vector<Instant> excused_until_;
  NetworkCounts counted_;
  Second current_;
  std::vector<Second> seconds_;
};

}  // namespace holdfast::sim
