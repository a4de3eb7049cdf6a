#include "node/runtime/memory_gauge.h"

#include <gtest/gtest.h>

#include <fstream>

#include "command/system/files.h"
#include "node/runtime/clock.h"

namespace holdfast::core {
namespace {

TEST(MemoryGauge, FollowsTheCommitLimitOnlyUnderStrictOvercommit) {
  const tools::ScratchDirectory root;
  create_directories(root.path() / "proc/sys/vm");
  const auto commit = [&](uint64_t kib) {
    std::ofstream(root.path() / "proc/meminfo")
        << "MemTotal:  999 kB\nCommitLimit:    8388608 kB\nCommitted_AS:    " << kib << " kB\n";
  };
  commit(4 << 20);
  std::ofstream(root.path() / "proc/sys/vm/overcommit_memory") << "0\n";
  EXPECT_EQ(MemoryGauge(root.path()).spare().bytes, UINT64_MAX);

  std::ofstream(root.path() / "proc/sys/vm/overcommit_memory") << "2\n";
  MemoryGauge gauge(root.path());
  EXPECT_EQ((gauge.spare().bytes + (256 << 20)) >> 30, 4);
  commit(9 << 20);
  gauge.review(read_clock() + 1s);
  EXPECT_LT(gauge.spare().bytes, 256 << 20);  // What the pools have free.
}

}  // namespace
}  // namespace holdfast::core
