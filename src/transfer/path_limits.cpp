#include "transfer/path_limits.h"

#include <cmath>

namespace holdfast::core {
namespace {

// A sender may owe what it delivers in about 0.15 s, which is more than any window aims for. A
// prompt one's limit grows fourfold in each round trip.
constexpr Duration kHalfLifeOfDelivery = kMostQueueDelay / 2;
constexpr double kOwedPerDelivered = 4;

}  // namespace

double PathLimits::Path::lately_delivered(Time now) const {
  if (delivered == 0) return 0;
  return delivered *
         std::exp2(std::chrono::duration<double>(delivered_at - now) / kHalfLifeOfDelivery);
}

bool PathLimits::allows(const Pull& pull, uint64_t least, Time now) const {
  const auto found = paths_.find(pull.sender);
  if (found == paths_.end()) return true;
  const Path& path = found->second;
  const uint64_t owed = pull.bytes + path.owed + (pull.is_early ? path.owed_early : 0);
  return owed <= least ||
         static_cast<double>(owed) <= kOwedPerDelivered * path.lately_delivered(now);
}

void PathLimits::on_sent(const Pull& pull) {
  Path& path = paths_[pull.sender];
  (pull.is_early ? path.owed_early : path.owed) += pull.bytes;
}

void PathLimits::on_ended(const Pull& pull) {
  Path& path = paths_[pull.sender];
  (pull.is_early ? path.owed_early : path.owed) -= pull.bytes;
}

void PathLimits::on_delivered(Member sender, uint64_t bytes, Time now) {
  Path& path = paths_[sender];
  path.delivered = path.lately_delivered(now) + static_cast<double>(bytes);
  path.delivered_at = now;
}

void PathLimits::forget_idle(Time now) {
  absl::erase_if(paths_, [&](const auto& each) {
    const Path& path = each.second;
    return path.owed + path.owed_early == 0 && path.lately_delivered(now) < 1;
  });
}

}  // namespace holdfast::core
