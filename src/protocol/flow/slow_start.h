#pragma once

#include <cmath>

#include "protocol/flow/timing.h"

namespace holdfast::core {

// Bounds a rank's small calls in flight by the answers that it has lately had.
//
// A window counts bytes, and its first size holds a hundred small calls. Where packets are scarce,
// so many from every rank overflow the queues before any answer can warn of it, and TCP then needs
// many seconds to recover. See journal/flat-overload.md.
class SlowStart {
 public:
  explicit SlowStart(uint32_t ranks_per_node)
      : first_(std::max(kFirstOfNode / ranks_per_node, kLeastFirst)) {}

  [[nodiscard]] uint64_t bound(Time now) {
    fade(now);
    return first_ + static_cast<uint64_t>(credit_);
  }
  // The call spent `queueing` in queues. The less that is, the more room it earns, most of it only
  // for calls that are `waiting`.
  void on_answer(Duration queueing, size_t waiting, Time now) {
    fade(now);
    const auto wanted = static_cast<double>(std::min(kSparePerAnswer + waiting, kMostPerAnswer));
    credit_ += std::min(kCreditLife / std::max(queueing, Duration(1)), wanted);
  }

 private:
  static constexpr uint32_t kFirstOfNode = 12;
  static constexpr uint32_t kLeastFirst = 3;    // Two that are stuck must not hold back all others.
  static constexpr size_t kSparePerAnswer = 2;  // A steady load then goes on through a failover.
  static constexpr size_t kMostPerAnswer = 8;
  // Calls that queue for less than this earn more room than they use, at any rate.
  static constexpr std::chrono::duration<double> kCreditLife = 4 * kMostQueueDelay;

  void fade(Time now) {
    if (now <= faded_at_) return;
    credit_ *= std::exp((faded_at_ - now) / kCreditLife);
    faded_at_ = now;
  }

  uint32_t first_;
  double credit_ = 0;
  Time faded_at_;
};

}  // namespace holdfast::core
