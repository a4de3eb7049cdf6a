#pragma once

#include <absl/functional/function_ref.h>

#include <sys/types.h>

#include <vector>

#include "wire/activity.h"

namespace holdfast::core {

// Reads a machine's ProcessorUse from /proc. It costs nothing until it is read.
class ProcessorGauge {
 public:
  // `job` lists the job's processes on this machine. It is not called while the last reading is
  // fresh. If the list is empty, so is the reading.
  ProcessorUse read(absl::FunctionRef<std::vector<pid_t>()> job);

 private:
  Time read_at_ = Time::min();
  ProcessorUse last_;
};

}  // namespace holdfast::core
