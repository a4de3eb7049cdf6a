// Blocks on a path that is far slower than the others of both its ends.
#include "tests/sim/busy_job.h"

namespace holdfast::sim {
namespace {

using NarrowPath = testing::TestWithParam<uint32_t>;

TEST_P(NarrowPath, IsNotFilledByAWindowThatOtherPathsKeepLarge) {
  BusyJob job({.nodes = 9, .nodes_per_domain = 3, .calls_per_rank = 10, .copies = 3}, GetParam());
  job.faults.narrow_path(job.domain(1), job.domain(2), 10e6 / 8, 60s);
  job.put_blocks({0}, 8'000'000, 400ms, 9);
  job.pass(12s);
  const Experience small_calls = job.load.take_experience();
  EXPECT_GT(job.last_failed_put, Instant{});  // So the path was too narrow for the blocks.
  EXPECT_LT(small_calls.stall, 2s);
  EXPECT_EQ(job.healthy_suspended(), 0U) << testing::PrintToString(job.log);
}

INSTANTIATE_TEST_SUITE_P(Seeds, NarrowPath, first_seeds(3));

}  // namespace
}  // namespace holdfast::sim
