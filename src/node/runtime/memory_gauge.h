#pragma once

#include <filesystem>

#include "base/memory_reserve.h"
#include "base/types.h"
#include "node/runtime/descriptor.h"

namespace holdfast::core {

// Follows how much more memory the system would map for this process, and keeps the reserve whole.
// It reads the limits, since a trial mapping could make one of the application's own fail.
class MemoryGauge {
 public:
  // Tests pass another `root` for the system's files.
  explicit MemoryGauge(const std::filesystem::path& root = "/");

  void review(Time now);
  [[nodiscard]] SpareMemory spare() const {
    return {reserve::is_whole() ? spare_bytes_ : 0, reserve::is_critical()};
  }

 private:
  [[nodiscard]] uint64_t mappable_bytes() const;

  // They stay open, as a process that is short of memory may be short of descriptors too.
  Descriptor usage_;
  Descriptor commitment_;  // Only under strict overcommit.
  uint64_t spare_bytes_ = UINT64_MAX;
  Time reviewed_ = Time::min();
};

// A new thread calls this before it allocates. Its heap could take most of a limit that no gauge
// has noticed yet.
void share_heaps_if_short();

}  // namespace holdfast::core
