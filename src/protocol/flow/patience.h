#pragma once

#include <array>

#include "protocol/flow/timing.h"

namespace holdfast::core {

// How long to wait for a rank before going round it: twice as long as all but a twentieth of
// the last waits took. Going round helps if one partner is late and the others are prompt. Where
// many answers are slow it would only lengthen their queue, and this then outlasts them.
class Patience {
 public:
  Patience(Duration least, Duration first) : least_(least), limit_(first) {}

  void note(Duration took);
  [[nodiscard]] Duration limit() const { return limit_; }

 private:
  Duration least_;
  Duration limit_;
  Duration slow_{};  // The wait that the limit stands on.
  std::array<Duration, 64> waits_{};
  uint64_t noted_ = 0;
};

}  // namespace holdfast::core
