#include "protocol/membership/detector/lossy_nodes.h"

#include <ranges>

namespace holdfast::core {
namespace {

constexpr Duration kPeerRateHolds = kPromisedBound;
// After a trial that a peer's link was too narrow for, as the job is probably overloaded.
constexpr Duration kRestAfterFullTrial = 2 * kPromisedBound;
// The peer must echo as much as the rate that is sought carries in this time.
constexpr Duration kSpanOfProof = milliseconds(50);
// So that the result also serves for the suspects' next readings.
constexpr double kSoughtBeyondNeed = 1.5;

// A full port may be so because of its packets, however small they are.
double rate_to_convict(const PacketLoss::Lossy& lossy) {
  const Effort& effort = lossy.effort;
  return kSlowByFactor *
         effort.busier_way(lossy.is_full ? effort.most_cost_of_packet() : kStandardFrame);
}

}  // namespace

void LossyNodes::on_answer(Member from, const SpeedProbe& answer) {
  loss_.on_answer(from, answer);
  if (trial_ && answer.padding.size() > 0) trial_->on_answer(from, answer);
}

void LossyNodes::on_broken(Member peer) {
  if (trial_) trial_->on_broken(peer);
}

bool LossyNodes::is_slow(const PacketLoss::Lossy& lossy) const {
  return context_.now < peer_rate_holds_until_ && rate_to_convict(lossy) < peer_rate_;
}

void LossyNodes::begin_trial() {
  const std::optional<Member> control = loss_.cleanest();
  if (!control) return;
  rate_sought_ =
      kSoughtBeyondNeed * std::ranges::max(suspects_ | std::views::transform(rate_to_convict));
  // A trial ends early at twice the rate of its cause.
  const auto us = static_cast<uint64_t>(kSpanOfProof.count());
  const auto bytes = static_cast<uint64_t>(rate_sought_ * static_cast<double>(us) / 1e6);
  trial_.emplace(context_, HoldUp{*control, 0, 2 * us, bytes}, prompt_round_trip(context_));
}

void LossyNodes::end_trial() {
  peer_rate_ =
      trial_->has_ended_early() ? rate_sought_ : trial_->result().quieter_way(kStandardFrame);
  peer_rate_holds_until_ = context_.now + kPeerRateHolds;
  if (!trial_->has_ended_early()) rests_until_ = context_.now + kRestAfterFullTrial;
  trial_.reset();
}

std::vector<PacketLoss::Lossy> LossyNodes::tick() {
  for (const PacketLoss::Lossy& lossy : loss_.tick()) {
    std::erase_if(suspects_, [&](const auto& each) { return each.who == lossy.who; });
    suspects_.push_back(lossy);
  }
  if (trial_ && context_.now >= trial_->ends()) end_trial();
  std::vector<PacketLoss::Lossy> slow;
  std::erase_if(suspects_, [&](const PacketLoss::Lossy& each) {
    if (is_slow(each) && each.has_lasted) slow.push_back(each);
    return is_slow(each);
  });
  if (!trial_ && !suspects_.empty() && context_.now >= rests_until_) begin_trial();
  if (!trial_) suspects_.clear();
  return slow;
}

}  // namespace holdfast::core
