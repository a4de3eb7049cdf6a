#pragma once

#include <vector>

#include "testing/sim/cluster.h"
#include "testing/sim/load/block_load.h"
#include "testing/sim/load/load.h"
#include "testing/sim/measures/scale.h"

namespace holdfast::sim {

inline double milliseconds_of(Span span) { return std::round(seconds_of(span) * 1e6) / 1e3; }

Report report_of(const Experience& experience);
// With its bursts, and how often the job has coded, scattered and rewritten a block.
Report report_of(const BlockLoad& blocks, const Cluster& cluster);

// The sum of one of Stats' counts over every process there has been.
uint64_t total(Cluster& cluster, uint64_t Stats::*count);

// What each rank sends, receives and spends on the processor, from construction on.
class Meter {
 public:
  explicit Meter(Cluster& cluster);
  // Rates for the mean rank, the busiest, and the busiest of the council that sat at the start.
  [[nodiscard]] Report report() const;

 private:
  Cluster& cluster_;
  Instant began_;
  std::vector<Traffic> before_;
  std::vector<Member> council_;
};

// How many hops requests take to their targets, and how often each rank is suspended.
class Survey final : public Observer {
 public:
  explicit Survey(Cluster& cluster);
  void on_receive(const Process& at, Member from, const Envelope& envelope) override;
  void on_view(const Process& process) override;

  [[nodiscard]] Report routes() const;
  [[nodiscard]] const std::vector<uint32_t>& suspensions() const { return suspensions_; }

 private:
  Cluster& cluster_;
  Epoch epoch_;
  std::vector<Rank> suspended_;
  std::vector<uint32_t> suspensions_;
  uint64_t requests_ = 0;
  uint64_t hops_ = 0;
  size_t most_hops_ = 0;
};

}  // namespace holdfast::sim
