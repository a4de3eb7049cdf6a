#pragma once

#include "testing/sim/faults/injector.h"

namespace holdfast::sim {

// How the calls of a flood have ended so far.
struct Tally {
  uint64_t offered = 0;
  uint64_t skipped = 0;  // Not offered by an open loop, as their sender had too many out.
  uint64_t done = 0;
  uint64_t unavailable = 0;
  uint64_t unknown = 0;
  uint64_t full = 0;
  uint64_t died = 0;  // With their rank.

  [[nodiscard]] uint64_t ended() const { return done + unavailable + unknown + full + died; }
};

// Calls from some ranks, at a pace that takes no notice of what the job can carry.
class Flood final : Sleeper {
 public:
  using MakeCall = std::function<void(Process&, Answer)>;

  Flood(Cluster& cluster, Ranks senders, MakeCall make_call, uint64_t seed);

  // So many calls from each sender, all at once.
  void burst(uint64_t calls) { from_each(calls, false); }
  // Open loop: so many calls a second in all, at random moments, until stop() or another rate.
  void pour(double calls_per_second);
  // Closed loop: each sender keeps so many more calls out, until stop().
  void keep_out(uint64_t calls) { from_each(calls, true); }
  void stop() { stopped_ = true; }

  [[nodiscard]] const Tally& tally() const { return tally_; }
  [[nodiscard]] bool is_drained() const { return tally_.ended() == tally_.offered; }

 private:
  void wake() override;
  void from_each(uint64_t calls, bool again);
  void call_from(Rank rank, bool again);

  Cluster& cluster_;
  Ranks senders_;
  MakeCall make_call_;
  Dice dice_;
  std::vector<uint32_t> out_;  // By rank.
  double rate_ = 0;
  bool scheduled_ = false;
  bool stopped_ = false;
  Tally tally_;
};

}  // namespace holdfast::sim
