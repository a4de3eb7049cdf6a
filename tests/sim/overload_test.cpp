#include "testing/sim/measures/overload.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

// Simulated time does not depend on the machine, so these limits are safe in a test.
namespace holdfast::sim {
namespace {

Report run_unharmed(OverloadOptions options, int seed, double calm_within) {
  options.seed = seed;
  options.patience = calm_within;
  const Report report = run_overload(options);
  EXPECT_EQ(report["ok"], true) << report.dump(2);
  EXPECT_EQ(report["suspensions_of_healthy_ranks"], 0);
  EXPECT_LT(report["flood"]["unknown_share"], 0.01);
  return report;
}

// Eight machines of 64 ranks, with routes of two hops, whose links are 80% full. The load starts
// before any link is open.
TEST(ManyRanks, AColdStartACutAndAReturnEachStallUnderHalfASecond) {
  const Report report = run_unharmed(
      {.nodes = 64,
       .ranks_per_node = 8,
       .domains = 8,
       .link = {.packets = 30'000, .queue_ms = 200, .packet_bytes = 60'000, .nodes = 8},
       .value_bytes = 16,
       .senders = 1,
       .light_calls = 38,
       .burst = 1,
       .faults = {harness::parse_fault("partition:domain=1@1+3")}},
      1, 2);
  const Report& seconds = report["by_second_from_launch"];
  ASSERT_GE(seconds["stall_ms"].size(), 6U);
  for (const Report& stall : seconds["stall_ms"]) EXPECT_LT(stall, 500) << seconds;
  for (const Report& errors : seconds["errors"]) EXPECT_EQ(errors, 0);
  for (const Report& ranks : seconds["healthy_suspended"]) EXPECT_EQ(ranks, 0);
  EXPECT_LT(report["views"], 25);
}

using Overloaded = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(Seeds, Overloaded, testing::Range(1, 9));

TEST_P(Overloaded, ABurstOfPutsIsOverWithinASecondAndWastesLittle) {
  const Report report = run_unharmed({}, GetParam(), 1);
  EXPECT_LT(report["network"].value("bytes_over_needed", 1e9), 1.1);
}

TEST_P(Overloaded, GoodputHoldsAtTwiceAndTenTimesCapacity) {
  for (const bool gets : {false, true}) {
    for (const double load : {2, 10}) {
      const Report report = run_unharmed({.gets = gets, .load = load, .seconds = 5}, GetParam(), 1);
      EXPECT_GE(report["flood"]["goodput_share"], 0.8) << "gets " << gets << ", load " << load;
    }
  }
}

TEST_P(Overloaded, LinksAtHalfSpeedLeaveNoTrace) {
  run_unharmed({.load = 0.8, .seconds = 15, .link_slowdown = 2}, GetParam(), 2);
}

}  // namespace
}  // namespace holdfast::sim
