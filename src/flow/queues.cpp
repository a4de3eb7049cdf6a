#include "flow/queues.h"

namespace holdfast::core {
namespace {

constexpr Duration kSlowAgainWithin = milliseconds(100);

}  // namespace

void Queues::note(Duration round_trip, Time now) {
  if (round_trip <= kMostQueueDelay) return;
  const Time sent = now - round_trip;
  if (stand(now) || (sent >= slow_at_ && sent < slow_at_ + kSlowAgainWithin)) {
    stand_until_ = now + kHalfLife;
  }
  if (sent >= slow_at_) slow_at_ = now;
}

}  // namespace holdfast::core
