#include "flow/block_window.h"

#include <utility>

#include "base/value.h"

namespace holdfast::core {
namespace {

// Well under half of what a put has, so that a slow one is still in time.
constexpr Duration kBlockTarget = milliseconds(500);
// With five copies, about as much as 300 Mbit/s carry in that time.
constexpr uint64_t kNodeInitialBlockBytes = uint64_t{4} << 20;
constexpr uint64_t kLeastBlockBytes = kMostLoggedBytes;
constexpr uint64_t kMostBlockBytes = 2 * kMaxValueBytes;
constexpr double kMostGrowth = 4;  // A round.

}  // namespace

BlockWindow::BlockWindow(uint32_t sharers, uint64_t seed)
    : random_(seed), size_(std::max(kNodeInitialBlockBytes / sharers, kLeastBlockBytes)) {}

Time BlockWindow::room_at(uint64_t bytes, uint64_t digest) const {
  if (flights_ >= 2 && used_ + std::min(bytes, size_ / 2) > size_) return kNever;
  if (bytes <= size_ || pause_ == Duration{} || is_repeat(digest)) return Time::min();
  return flights_ > 0 ? kNever : last_began_ + pause_;
}

bool BlockWindow::is_repeat(uint64_t digest) const {
  return digest != 0 && std::ranges::count(failed_, digest) > 0;
}

BlockWindow::Flight BlockWindow::take(uint64_t bytes, Time now, uint64_t digest) {
  if (is_repeat(digest)) {
    *std::ranges::find(failed_, digest) = 0;
    repeats_until_ = now + kExpectedBack;
    pause_ = {};
  }
  const uint64_t charge = std::min(bytes, size_ / 2);
  used_ += charge;
  most_used_ = flights_ == 0 ? used_ : std::max(most_used_, used_);
  ++flights_;
  last_began_ = now;
  return {charge, now, digest};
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
  // A block that is in time shortens the pause, and a quick one ends it.
  pause_ = pause_ * std::min(3 * delay, kCallDeadline * 7 / 8).count() / kCallDeadline.count();
  if (pause_ < delay / 2) pause_ = {};
  if (pause_ == Duration{}) shrunk_at_ = Time::min();
  flight.digest = 0;
  abandon(flight);
}

// One late round may be a hiccup. A second shows that even two blocks from each rank are too many,
// as with many ranks on a port. The pause is random, to keep those ranks apart. A caller that
// repeats its puts needs none, as no byte of a late block is then wasted.
void BlockWindow::on_late(Flight& flight, Time now) {
  if (flight.charge == 0) return;
  const Duration delay = now - flight.began;
  if (flight.began >= shrunk_at_) {
    if (shrunk_at_ != Time::min() && now >= repeats_until_) {
      const Duration least = std::min(std::max(pause_, delay), 2 * kCallDeadline);
      pause_ = least + least * (random_() % 1024) / 512;
    }
    size_ = std::max(std::min(size_, used_) / 2, kLeastBlockBytes);
    shrunk_at_ = now;
  }
  abandon(flight);
}

void BlockWindow::abandon(Flight& flight) {
  if (flight.charge == 0) return;
  --flights_;
  if (flight.digest != 0) failed_[failures_++ % failed_.size()] = flight.digest;
  used_ -= std::exchange(flight.charge, 0);
}

}  // namespace holdfast::core
