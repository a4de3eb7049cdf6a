#include "flow/bulk_rest.h"

namespace holdfast::core {
namespace {

// Bulk work runs half of the time once small calls wait this much longer than kMostQueueDelay, and
// a fifth of it at twice as much.
constexpr std::chrono::duration<double> kDelayOfEqualRest = milliseconds(40);

}  // namespace

// One call that waited for a failover hardly moves it.
void SmallCallDelay::note(Duration delay, Time now) {
  usual_ = at(now);
  usual_ += (std::clamp(delay, Duration{}, 2 * usual_ + kMostQueueDelay) - usual_) / 8;
  noted_at_ = now;
}

Duration SmallCallDelay::at(Time now) const { return halved(usual_, now - noted_at_, kHalfLife); }

double SmallCallDelay::rest_factor(Time now) const {
  const double excess = std::max(at(now) - kMostQueueDelay, Duration{}) / kDelayOfEqualRest;
  return std::min(excess * excess, kMostRestFactor);
}

void BulkRest::begin(Duration worked, Time now, uint32_t lot) {
  began_ = now;
  worked_ = worked;
  spread_ = lot % 1024 / 512.0;
}

Time BulkRest::ready_at(double rest_factor, Time now) const {
  const auto mean = std::min<std::chrono::duration<double>>(rest_factor * worked_, longest_ / 2);
  return std::min(began_ + std::chrono::duration_cast<Duration>(spread_ * mean), now + kHoldUp);
}

}  // namespace holdfast::core
