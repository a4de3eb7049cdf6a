#pragma once

#include <chrono>
#include <vector>

#include "node/runtime/endpoint.h"
#include "protocol/membership/view/view.h"

namespace holdfast::tools {

// Follows a job whose servers were told to stop. It may yet close as long as the council and the
// unfinished ranks answer, however long those take.
class StopWatch {
 public:
  // `stopped_in` is a view that tells the servers to stop.
  StopWatch(core::Endpoint& job, core::Epoch stopped_in) : job_(job), stopped_in_(stopped_in) {}

  // Takes each new view, and may ask ranks. Says once which rank keeps the job open. Throws if
  // silent ranks are never suspended.
  void follow(const core::View& view);

 private:
  using Clock = std::chrono::steady_clock;

  bool have_heard_stop(const std::vector<core::Rank>& ranks);

  core::Endpoint& job_;
  core::Epoch stopped_in_;
  std::vector<core::Rank> suspended_;
  Clock::time_point changed_ = Clock::now();  // When `suspended_` last did, or all answered.
  Clock::time_point asked_ = changed_;
  bool has_said_why_ = false;
};

}  // namespace holdfast::tools
