#pragma once

#include <chrono>
#include <optional>

#include "command/batch/scheduler.h"

namespace holdfast::tools {

// The end of a job without Slurm, which its batch system may move. It never blocks.
class TimeLimit {
 public:
  explicit TimeLimit(HostOrders orders) : orders_(std::move(orders)) {}

  // Asks now and then, and again if the job `is_due` to be saved. Returns whether that save should
  // wait for the answer.
  bool follow(bool is_due);
  [[nodiscard]] std::optional<JobStatus> times() const;  // Nothing if no limit is known.

 private:
  using Clock = std::chrono::steady_clock;

  HostOrders orders_;
  std::optional<Errand> query_;
  Clock::time_point asked_ = Clock::now();
  bool has_asked_when_due_ = false;
};

}  // namespace holdfast::tools
