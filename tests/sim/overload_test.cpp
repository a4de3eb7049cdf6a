#include "sim/overload.h"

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
