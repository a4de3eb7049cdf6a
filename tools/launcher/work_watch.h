#pragma once

#include <chrono>
#include <vector>

#include "membership/view/view.h"
#include "runtime/endpoint.h"

namespace holdfast::tools {

// Tells whether a job whose servers were told to stop has other ranks that still work. The view
// alone cannot: a server looks unfinished too while it is silent, or while the council is.
class WorkWatch {
 public:
  // `stopped_in` is a view that tells the servers to stop.
  WorkWatch(core::Endpoint& job, core::Epoch stopped_in) : job_(job), stopped_in_(stopped_in) {}

  // Takes each new view, and may ask ranks. True once some are unfinished a while after they and
  // the council have answered. Throws if silent ranks are never suspended.
  bool goes_on(const core::View& view);

 private:
  using Clock = std::chrono::steady_clock;

  bool have_heard_stop(const std::vector<core::Rank>& ranks);

  core::Endpoint& job_;
  core::Epoch stopped_in_;
  std::vector<core::Rank> suspended_;
  Clock::time_point changed_ = Clock::now();  // When `suspended_` last did.
  Clock::time_point asked_ = changed_;
  bool have_answered_ = false;
};

}  // namespace holdfast::tools
