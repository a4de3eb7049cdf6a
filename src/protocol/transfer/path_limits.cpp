#include "protocol/transfer/path_limits.h"

#include <cmath>

namespace holdfast::core {
namespace {

// The limit must stay above what keeps a path busy, or it could not grow.
constexpr double kOwedPerDelivered = 4;
// So much of an answer's time is not distance.
constexpr Duration kTimeOfPiece = milliseconds(1);

}  // namespace

double PathLimits::lately_delivered(const Path& path, Time now) const {
  if (path.delivered == 0) return 0;
  return path.delivered *
         std::exp2(std::chrono::duration<double>(path.delivered_at - now) / kHalfLifeOfDelivery);
}

void PathLimits::set_round_trip(Duration round_trip) {
  round_trip_ = std::min(round_trip, kHalfLifeOfDelivery);
}

bool PathLimits::allows(const Pull& pull, uint64_t least, Time now) const {
  const auto found = paths_.find(pull.sender);
  if (found == paths_.end()) return true;
  const Path& path = found->second;
  const uint64_t owed = pull.bytes + path.owed + (pull.is_early ? path.owed_early : 0);
  const Duration round_trip =
      std::clamp(path.quickest - kTimeOfPiece, round_trip_, kHalfLifeOfDelivery);
  const double of_round_trip = lately_delivered(path, now) * round_trip / kHalfLifeOfDelivery;
  return owed <= least || static_cast<double>(owed) <= kOwedPerDelivered * of_round_trip;
}

void PathLimits::on_sent(const Pull& pull) {
  Path& path = paths_[pull.sender];
  (pull.is_early ? path.owed_early : path.owed) += pull.bytes;
}

void PathLimits::on_answered(const Pull& pull, Time now) {
  Duration& quickest = paths_[pull.sender].quickest;
  quickest = std::min(quickest, now - pull.sent);
}

void PathLimits::on_ended(const Pull& pull) {
  Path& path = paths_[pull.sender];
  (pull.is_early ? path.owed_early : path.owed) -= pull.bytes;
}

void PathLimits::on_delivered(Member sender, uint64_t bytes, Time now) {
  Path& path = paths_[sender];
  path.delivered = lately_delivered(path, now) + static_cast<double>(bytes);
  path.delivered_at = now;
}

void PathLimits::forget_idle(Time now) {
  absl::erase_if(paths_, [&](const auto& each) {
    const Path& path = each.second;
    return path.owed + path.owed_early == 0 && lately_delivered(path, now) < 1;
  });
}

}  // namespace holdfast::core
