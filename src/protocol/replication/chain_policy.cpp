#include "protocol/replication/chain_policy.h"

namespace holdfast::core {
namespace {

// A call may wait for two chains, and must not be taken for lost.
constexpr Duration kSlowestChain = kResendBackstop * 3 / 8;
// On a longer path, origins would take the difference between the two kinds of round for a queue.
constexpr Duration kMostAddedDelay = 4 * kLeastQueueDelay;
constexpr Duration kDirectRoundInterval = kHoldUp;
// At 10,000 calls a second, so many share each round that its time matters more than its messages.
constexpr Duration kCountingSpan = milliseconds(10);
constexpr uint64_t kBusyCalls = 100;
constexpr Duration kFirstChainPause = milliseconds(250);
constexpr Duration kLongestChainPause = seconds(32);

}  // namespace

bool ChainPolicy::suits_path(Duration least_round_trip) const {
  return extra(least_round_trip) <= kMostAddedDelay;
}

bool ChainPolicy::allows(Time now, Duration least_round_trip) const {
  if (now < resumes_at_ || now < busy_until_ || expected_ > kSlowestChain ||
      !suits_path(least_round_trip)) {
    return false;
  }
  return expected_ <= kPrompt || now < asked_each_at_ + kDirectRoundInterval;
}

// Quick chains meet no queue, so their packets are not worth a wait.
Duration ChainPolicy::patience() const {
  return expected_ < kLeastQueueDelay ? Duration{} : expected_ * 5 / 4;
}

void ChainPolicy::on_calls(uint64_t count, Time now) {
  if (now >= count_ends_) {
    count_ends_ = now + kCountingSpan;
    calls_ = 0;
  }
  calls_ += count;
  if (calls_ >= kBusyCalls) busy_until_ = count_ends_ + kCountingSpan;
}

void ChainPolicy::on_direct_answer(Duration round_trip, bool is_first, Time now) {
  if (is_first) quickest_ = round_trip;
  // Only one follower need be as slow as the last to answer.
  expected_ = round_trip + extra(quickest_);
  asked_each_at_ = now;
  if (resumes_at_ == kNever) resumes_at_ = now;
}

Duration ChainPolicy::on_chain_returned(Duration took) {
  expected_ = took;
  failures_ = 0;
  return std::max(took - extra(quickest_), took * 2 / crossings_);
}

void ChainPolicy::forgive_lone_failure(Time now) {
  if (failures_ == 1) resumes_at_ = std::min(resumes_at_, now);
}

void ChainPolicy::on_chain_failed(Time now) {
  resumes_at_ = now + doubled(kFirstChainPause, failures_++, kLongestChainPause);
}

}  // namespace holdfast::core
