// Overloads that a job does not yet bear as it should.
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "testing/sim/measures/overload.h"

namespace holdfast::sim {
namespace {

// Eight machines pass 1,000 packets a second, and two of them half of that.
TEST(HarshOverload, SuspendsNoHealthyRankBesideTwoWeakMachines) {
  const Report report = run_overload(
      {.nodes = 32,
       .ranks_per_node = 4,
       .domains = 8,
       .copies = 5,
       .link =
           {.gigabits = 25, .packets = 1000, .queue_ms = 200, .packet_bytes = 60'000, .nodes = 4},
       .value_bytes = 64,
       .get_share = 0.8,
       .light_calls = 1,
       .probes = 0.5,
       .warm_up = 8,
       .rate = 5000,
       .seconds = 8,
       .link_slowdown = 2,
       .slow_links = 2,
       .slow_from = 0,
       .slow_seconds = 8});
  ASSERT_TRUE(report["ok"]) << report;
  ASSERT_EQ(report["suspensions_of_healthy_ranks"], 0);
  ASSERT_GT(report["probes"]["longest_s"], 3)
      << "No call stalled. If bug 1060 is fixed, expect that.";
  GTEST_SKIP() << "Expected to fail: bug 1060. Repeated calls: " << report["probes"];
}

TEST(HarshOverload, ServesARepeatedCallWithinTwoSecondsOnBusyProcessors) {
  const Report report = run_overload({.nodes = 16,
                                      .ranks_per_node = 8,
                                      .link = {.gigabits = 25, .queue_ms = 40},
                                      .processor_slowdown = 300,
                                      .value_bytes = 128,
                                      .get_share = 0.8,
                                      .skew = 1,
                                      .light_calls = 1,
                                      .probes = 4,
                                      .warm_up = 3,
                                      .rate = 30'000,
                                      .seconds = 4});
  ASSERT_TRUE(report["ok"]) << report;
  ASSERT_GT(report["probes"]["over_2_s"], 0) << "None was late. If bug 1541 is fixed, expect that.";
  GTEST_SKIP() << "Expected to fail: bug 1541. Repeated calls: " << report["probes"];
}

}  // namespace
}  // namespace holdfast::sim
