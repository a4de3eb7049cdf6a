#pragma once

#include <condition_variable>
#include <map>
#include <thread>
#include <vector>

#include "base/types.h"

namespace holdfast::harness {

// What the cores that this process may use did since the reading before. Times are summed over
// them.
struct MachineReading {
  core::Duration at{};  // Since the Unix epoch.
  core::Duration user{};
  core::Duration kernel{};
  core::Duration disk{};    // Idle, with a thread waiting for a disk.
  core::Duration stolen{};  // By the host of a virtual machine.
  core::Duration idle{};
  core::Duration children{};    // The part of `user` and `kernel` that this process's children had.
  core::Duration fixed_work{};  // Processor time for a sum that is the same on every machine.

  [[nodiscard]] core::Duration all() const { return user + kernel + disk + stolen + idle; }
  void add(const MachineReading& other);
  HOLDFAST_FIELDS(at, user, kernel, disk, stolen, idle, children, fixed_work)
};

// Takes readings on a thread of its own.
class MachineGauge {
 public:
  static constexpr core::Duration kInterval = std::chrono::milliseconds(500);

  MachineGauge();
  std::vector<MachineReading> finish();

 private:
  void read();
  core::Duration read_children();

  const std::vector<int> cores_;
  MachineReading totals_;
  std::map<pid_t, core::Duration> child_totals_;
  std::vector<MachineReading> readings_;
  std::jthread thread_;
};

}  // namespace holdfast::harness
