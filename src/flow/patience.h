#pragma once

#include "flow/timing.h"

namespace holdfast::core {

// How long to wait for a rank before going round it. A wrong guess costs a few messages.
class Patience {
 public:
  explicit Patience(Duration least) : least_(least), median_(least / kMedians) {}

  void note(Duration took) {
    const Duration step = median_ / 32 + Duration(1);
    // It rises faster than it falls, so that a load which has just begun is not taken for stalls.
    median_ += took > limit() ? 3 * step : took > median_ ? step : -step;
  }
  [[nodiscard]] Duration limit() const { return std::max(least_, kMedians * median_); }
  // Whether even the usual answer meets long queues, so that more messages would only do harm.
  [[nodiscard]] bool shows_overload(Duration least_round_trip) const {
    return median_ > least_ + 4 * least_round_trip;
  }

 private:
  static constexpr int kMedians = 3;

  Duration least_;
  Duration median_;  // A mean would learn to wait for the very stalls that this is to avoid.
};

}  // namespace holdfast::core
