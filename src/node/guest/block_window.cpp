#include "node/guest/block_window.h"

#include <utility>

#include "base/value.h"

namespace holdfast::core {
namespace {

// Well under half of what a put has, so that a slow one is still in time.
constexpr Duration kBlockTarget = milliseconds(500);
constexpr uint64_t kLeastBlockBytes = kMostLoggedBytes;
constexpr uint64_t kMostBlockBytes = 2 * kMaxValueBytes;
constexpr double kMostGrowth = 4;  // A round.

}  // namespace

bool BlockWindow::has_room(uint64_t bytes) const {
  return flights_ < 2 || used_ + std::min(bytes, size_ / 2) <= size_;
}

BlockWindow::Flight BlockWindow::take(uint64_t bytes, Time now) {
  const uint64_t charge = std::min(bytes, size_ / 2);
  used_ += charge;
  most_used_ = flights_ == 0 ? used_ : std::max(most_used_, used_);
  ++flights_;
  return {charge, now};
}

void BlockWindow::on_done(Flight& flight, Time now) {
  if (flight.charge == 0) return;
  const Duration delay = std::max(now - flight.began, Duration(1));
  const double ratio = std::min(std::chrono::duration<double>(kBlockTarget) / delay, kMostGrowth);
  // Grow only a window that was in use, as room that is never used is untested.
  if (ratio < 1 || kMostGrowth * most_used_ >= size_) {
    const double size = static_cast<double>(size_) + flight.charge * (ratio - 1);
    size_ = static_cast<uint64_t>(std::clamp<double>(size, kLeastBlockBytes, kMostBlockBytes));
  }
  abandon(flight);
}

void BlockWindow::abandon(Flight& flight) {
  if (flight.charge == 0) return;
  --flights_;
  used_ -= std::exchange(flight.charge, 0);
}

}  // namespace holdfast::core
