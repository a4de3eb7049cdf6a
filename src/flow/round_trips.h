#pragma once

#include <chrono>

#include "base/types.h"

namespace holdfast::core {

// How long an origin's small calls have lately taken, smoothed as TCP does it. A timer
// shorter than that would repeat every call of a congested job, and so keep it congested.
class RoundTrips {
 public:
  void add(Duration took) {
    deviation_ += (std::chrono::abs(took - mean_) - deviation_) / 4;
    mean_ += (took - mean_) / 8;
  }

  // Few answers come later than this.
  [[nodiscard]] Duration overdue_after() const { return mean_ + 4 * deviation_; }

 private:
  Duration mean_{};
  Duration deviation_{};
};

}  // namespace holdfast::core
