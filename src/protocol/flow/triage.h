#pragma once

#include "protocol/flow/timing.h"

namespace holdfast::core {

// The one rule that turns waiting work away before its deadline. A rank's calls, a guest's calls
// and a node's line each have an instance.
//
// Work is tried for as long as it could succeed. But under a lasting overload the oldest would
// always start just too late. So for a while after something has run out of time in the queue, only
// work with ample time left starts.
class Triage {
 public:
  struct Work {
    Time began;
    Time deadline;
    Duration needs;  // To have any chance.
    Duration ample;  // To succeed even if it is slow.
  };

  void on_late(Time now) { overloaded_until_ = now + kHalfLife; }
  [[nodiscard]] bool is_overloaded(Time now) const { return now < overloaded_until_; }

  // Work that has hardly waited always has time, or an estimate that is too gloomy would never be
  // corrected.
  [[nodiscard]] bool has_time(const Work& work, Time now) const {
    const Duration wanted = is_overloaded(now) ? work.ample : work.needs;
    return work.deadline == kNever ||
           work.deadline - now >= std::min(wanted, (work.deadline - work.began) / 8 * 7);
  }

  // For a queue whose work may have waited elsewhere: the oldest is only turned away in favour of
  // work that has time.
  [[nodiscard]] bool gives_way(const Work& oldest, const Work& newest, Time now) const {
    return !has_time(oldest, now) && has_time(newest, now);
  }

 private:
  Time overloaded_until_ = Time::min();
};

}  // namespace holdfast::core
