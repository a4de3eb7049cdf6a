#include "testing/harness/chaos/report/time_spent.h"

#include <gtest/gtest.h>

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;

// Machine n finishes after n + 1 seconds, but the last, which is paused, after 30.
TEST(TimeSpent, TheTailIsToldFromTheRest) {
  Plan plan{.shape = {.nodes = 10, .ranks_per_node = 1, .nodes_per_domain = 2},
            .faults = {"pause:node=9@5+20"},
            .seconds = 40};
  Timeline timeline{.start = 100s};
  for (uint32_t node = 0; node < 10; ++node) {
    const Duration end = node == 9 ? 130s : 101s + node * 1s;
    timeline.machines.push_back(
        {node,
         {{.at = 102s, .user = 1s, .idle = 3s, .fixed_work = node == 9 ? 11ms : 1ms},
          {.at = 120s, .kernel = 4s}},
         {{"burst", {node}, 100s, end, {.bytes = 1000}}}});
  }

  const std::vector<StageTime> stages = time_stages(timeline, plan, Script(plan));
  ASSERT_EQ(stages.size(), 1);
  const StageTime& burst = stages.front();
  EXPECT_EQ(burst.half, 5s);
  EXPECT_EQ(burst.nine_tenths, 9s);
  EXPECT_EQ(burst.last, 30s);
  EXPECT_EQ(burst.last_node, 9);
  EXPECT_EQ(burst.all.effort.bytes, 10'000);
  EXPECT_EQ(burst.all.cores.user, 10s);
  EXPECT_EQ(burst.all.cores.kernel, 0s);
  EXPECT_EQ(burst.tail.machines, 1);
  EXPECT_EQ(burst.tail.struck, 1);
  EXPECT_EQ(burst.tail.cores.fixed_work, 11ms);
}

}  // namespace
}  // namespace holdfast::harness
