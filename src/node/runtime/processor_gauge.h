#pragma once

#include <absl/functional/function_ref.h>

#include <sys/types.h>

#include <vector>

#include "node/runtime/cores.h"
#include "wire/activity.h"

namespace holdfast::core {

// Reads a machine's ProcessorUse from /proc. It costs nothing until it is read.
class ProcessorGauge {
 public:
  explicit ProcessorGauge(const char* stat_file = "/proc/stat") : stat_file_(stat_file) {}

  // `job` lists the job's processes on this machine. It is not called while the last reading is
  // fresh. If the list is empty, so is the reading.
  ProcessorUse read(absl::FunctionRef<std::vector<pid_t>()> job);
  // How much of the time of this process's processors a virtual machine's host kept, between the
  // last two looks.
  double stolen_share();

 private:
  struct Ticks {
    uint64_t kept = 0;
    uint64_t programs = 0;  // A part of that.
    uint64_t stolen = 0;
  };

  [[nodiscard]] Ticks ticks_of(const Cores& processors) const;

  const char* stat_file_;
  Time read_at_ = Time::min();
  ProcessorUse last_;
  Time look_at_ = Time::min();
  Ticks last_look_;
  double stolen_share_ = 0;
};

}  // namespace holdfast::core
