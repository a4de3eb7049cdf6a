#include "protocol/membership/detector/slow_hops.h"

namespace holdfast::core {
namespace {

// A notice to each contact costs a few percent of what it saves in this time.
constexpr Duration kAvoidedFor = seconds(10);

}  // namespace

void SlowHops::on_congested(Member from, const Congested& notice) {
  // Where the whole job is overloaded, no other hop is better.
  if (milliseconds(notice.queue_ms) <= context_.congestion.own_peak(context_.now)) return;
  router_.avoid(from.rank, context_.now + kAvoidedFor);
}

void SlowHops::tick() {
  const Duration queue = context_.congestion.standing_queue(context_.now);
  if (queue == Duration::zero() || context_.now < tell_at_ || router_.hops() == 1) return;
  context_.count("hop_declined");
  tell_at_ = context_.now + kAvoidedFor - kHalfLife;
  const Congested notice{static_cast<uint16_t>(std::min(queue, kAvoidedFor) / milliseconds(1))};
  for (const Rank rank : router_.neighbours()) {
    const bool is_contact = router_.buckets().index_of(rank) != router_.buckets().count();
    if (is_contact && context_.is_linked(rank)) context_.send(rank, notice);
  }
}

}  // namespace holdfast::core
