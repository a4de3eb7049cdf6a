#include "protocol/flow/patience.h"

#include <utility>

namespace holdfast::core {
namespace {

constexpr uint64_t kWaitsPerOutlier = 20;

}  // namespace

void Patience::note(Duration took) {
  // A few long pauses in a row must not teach it to sit out the next.
  took = std::min(took, 2 * limit_);
  const Duration oldest = std::exchange(waits_[noted_++ % waits_.size()], took);
  if (noted_ > waits_.size() && std::max(took, oldest) < slow_) return;
  auto waits = waits_;
  auto* const slow = waits.begin() + std::min<uint64_t>(noted_, waits.size()) / kWaitsPerOutlier;
  std::ranges::nth_element(waits, slow, std::greater{});
  slow_ = *slow;
  limit_ = std::clamp(2 * slow_, least_, kCallDeadline);
}

}  // namespace holdfast::core
