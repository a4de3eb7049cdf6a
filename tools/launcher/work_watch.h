#pragma once

#include <chrono>
#include <vector>

#include "membership/view/view.h"
#include "runtime/handshake.h"

namespace holdfast::tools {

// Tells whether a job whose servers were told to stop has other ranks that still work. The view
// alone cannot: a server looks unfinished too while it is silent, or while the council is.
class WorkWatch {
 public:
  explicit WorkWatch(const core::Secret& secret) : secret_(secret) {}

  // Takes each new view, and may dial ranks. True once some are unfinished a while after they and
  // the council have answered. Throws if silent ranks are never suspended.
  bool goes_on(const core::View& view);

 private:
  using Clock = std::chrono::steady_clock;

  core::Secret secret_;
  std::vector<core::Rank> suspended_;
  Clock::time_point changed_ = Clock::now();  // When `suspended_` last did.
  Clock::time_point dialled_ = changed_;
  bool have_answered_ = false;
};

}  // namespace holdfast::tools
