#pragma once

#include "flow/timing.h"

namespace holdfast::core {

// Tells a queue from a pause. What a pause has delayed all arrives when it ends, and what is sent
// afterwards is prompt. Behind a queue that is slow too, and going round would only lengthen it.
class Queues {
 public:
  void note(Duration round_trip, Time now);
  [[nodiscard]] bool stand(Time now) const { return now < stand_until_; }

 private:
  Time slow_at_ = Time::min();  // When the first of the last slow answers that overlapped came.
  Time stand_until_ = Time::min();
};

}  // namespace holdfast::core
