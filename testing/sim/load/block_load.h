#pragma once

#include "testing/sim/load/load.h"
#include "testing/sim/load/stock.h"

namespace holdfast::sim {

// Gets and overwrites of a stock's blocks, from all ranks. Each is repeated until it succeeds.
// Every call on one block in `checked_share` goes into the history.
class BlockLoad {
 public:
  struct Burst {
    Instant began;
    Instant ended;  // With the last put of a healthy rank.
    uint64_t bytes = 0;
    uint64_t blocks = 0;  // The values that were too large for the log.
  };

  // Whether a fault has struck the rank since then, so that a call of its own does not count.
  using IsExcused = std::function<bool(Rank, Instant)>;

  BlockLoad(Cluster& cluster, Clients& clients, harness::History& history, const Stock& stock,
            IsExcused is_excused, uint64_t seed, uint32_t checked_share = 16);

  // Open-loop calls on random blocks. Half are puts.
  void set_rate(double calls_per_second) { flood_.pour(calls_per_second); }
  // Every rank overwrites so many blocks, one after another, as a model that saves its state does.
  void burst(uint32_t blocks);

  [[nodiscard]] bool is_drained() const { return unanswered_ == 0; }
  [[nodiscard]] const std::vector<Burst>& bursts() const { return bursts_; }
  // Latencies and the stall run from a call's first try to its success.
  [[nodiscard]] const Experience& experience() const { return experience_; }

 private:
  [[nodiscard]] Call overwrite(uint64_t block);
  void continue_burst(Process& process, size_t burst, uint32_t blocks_left);
  void call_until_served(Process& process, uint64_t block, const Call& call, Instant began,
                         const Answer& served);

  Cluster& cluster_;
  Clients& clients_;
  harness::History& history_;
  const Stock& stock_;
  IsExcused is_excused_;
  uint32_t checked_share_;
  Dice dice_;
  Flood flood_;
  uint64_t puts_ = 0;
  uint64_t unanswered_ = 0;
  std::vector<Burst> bursts_;
  Experience experience_;
};

}  // namespace holdfast::sim
