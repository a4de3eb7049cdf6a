#include "protocol/flow/background_budget.h"

#include <bit>

namespace holdfast::core {
namespace {

struct Wheel {
  int most_doublings;  // From the narrowest sector to all of the wheel.
  Duration turn;       // How long a rank is in the narrowest.
  Duration longest_opening;
};
constexpr Wheel kWheelOfMessages{5, BackgroundBudget::kRound / 32, seconds(4)};
// A turn must outlast a block, or more would be under way than the sector has ranks.
constexpr Wheel kWheelOfBlocks{7, seconds(1), seconds(8)};
// A rewrite that meets a queue sends its keepers nothing for a few seconds.
constexpr Duration kCrewIsIdleAfter = 2 * kPromisedBound;
// A smaller job opens sooner, in proportion to its pairs of ranks.
constexpr int64_t kRanksOfLongestOpening = 200;
// The golden ratio, so that neighbouring ranks, which share links, are far apart on the wheel.
constexpr uint32_t kWheelStepPerRank = 0x9E3779B9;
constexpr uint64_t kWheel = uint64_t{1} << 32;

}  // namespace

Time BackgroundBudget::turn_at(Asker asker, Work work, Time since, Time now) {
  const Wheel& wheel = work == Work::kMessages ? kWheelOfMessages : kWheelOfBlocks;
  const bool is_in_danger = work == Work::kBlocksInDanger;
  if (is_in_danger && others_rewrote_at_ < now - kCrewIsIdleAfter) asker.sees_queue = false;
  Time& queued_at = is_in_danger ? queued_by_repair_at_ : queued_at_;
  if (asker.sees_queue) queued_at = now;
  const Time calm_from = std::min(std::max(since, queued_at), now);
  // The narrowest sector has room for at least one rank.
  const int doublings =
      std::clamp(static_cast<int>(std::bit_width(asker.job_size)) - 1, 1, wheel.most_doublings);
  const int64_t ranks = std::min<int64_t>(asker.job_size, kRanksOfLongestOpening);
  const Duration step = wheel.longest_opening * ranks * ranks /
                        (kRanksOfLongestOpening * kRanksOfLongestOpening * doublings);
  if (calm_from <= now - doublings * step) return now;

  const uint64_t sector = kWheel >> (doublings - (now - calm_from) / step);
  const uint64_t round = wheel.turn.count() << doublings;
  const uint64_t turned = stamp_of(now) % round * kWheel / round;
  const auto place = static_cast<uint32_t>(turned + asker.rank.value * kWheelStepPerRank);
  return place < sector
             ? now
             : now + (asker.sees_queue ? kHeartbeatPeriod : std::min(step, kHeartbeatPeriod));
}

}  // namespace holdfast::core
