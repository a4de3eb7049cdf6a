#pragma once

#include <optional>
#include <vector>

#include "protocol/membership/detector/packet_loss.h"
#include "protocol/membership/detector/rate_trial.h"

namespace holdfast::core {

// Applies SpeedTest's rule to the nodes that keep losing packets. A full port drops packets too, so
// such a node is slow only if a peer can carry three times as much. It needs no survey, and the
// peer's trial ends as soon as it has shown that.
class LossyNodes {
 public:
  LossyNodes(const Context& context, PacketLoss& loss) : context_(context), loss_(loss) {}

  void on_answer(Member from, const SpeedProbe& answer);
  void on_broken(Member peer);
  // Returns the nodes that have just been found slow, anew or again.
  std::vector<PacketLoss::Lossy> tick();
  [[nodiscard]] Time due() const { return trial_ ? trial_->ends() : kNever; }

 private:
  [[nodiscard]] bool is_slow(const PacketLoss::Lossy& lossy) const;
  void begin_trial();
  void end_trial();

  const Context& context_;
  PacketLoss& loss_;
  std::vector<PacketLoss::Lossy> suspects_;
  std::optional<RateTrial> trial_;
  double rate_sought_ = 0;  // By the trial, in bytes a second.
  double peer_rate_ = 0;    // At least.
  Time peer_rate_holds_until_;
  Time rests_until_;
};

}  // namespace holdfast::core
