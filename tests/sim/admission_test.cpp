#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "testing/sim/measures/overload.h"

namespace holdfast::sim {
namespace {

TEST(Admission, AHotRangeInAJobWithHopsIsNoOutage) {
  const Report report = run_overload({.nodes = 32,
                                      .ranks_per_node = 16,
                                      .domains = 8,
                                      .skew = 2,
                                      .light_calls = 1,
                                      .warm_up = 1.5,
                                      .rate = 4000,
                                      .seconds = 2});
  ASSERT_TRUE(report["ok"]) << report;
  EXPECT_GT(report["rare_paths"].value("request_waited_at_hop", 0), 0) << report;
  EXPECT_LT(report["flood"]["unknown_share"], 0.01);
  EXPECT_EQ(report["light_calls"]["errors"], 0);
  EXPECT_EQ(report["suspensions_of_healthy_ranks"], 0);
}

TEST(Admission, ACalmBurstIsServedAtAnyRoundTrip) {
  for (const double round_trip_ms : {0.6, 5.0, 20.0}) {
    for (const uint32_t ranks_per_node : {1U, 8U}) {
      const Report report = run_overload({.ranks_per_node = ranks_per_node,
                                          .link = {},
                                          .round_trip_ms = round_trip_ms,
                                          .value_bytes = 64 << 10,
                                          .senders = 1,
                                          .light_calls = 1,
                                          .burst = 500});
      EXPECT_EQ(report["flood"]["done"], 500) << round_trip_ms << " ms, " << ranks_per_node;
    }
  }
}

TEST(Admission, RefusalsAreSpreadEvenlyAndARepeatedCallIsServed) {
  const Report report = run_overload({.ranks_per_node = 4,
                                      .link = {.packets = 500, .queue_ms = 100},
                                      .value_bytes = 1000,
                                      .get_share = 0.5,
                                      .light_calls = 1,
                                      .probes = 2,
                                      .warm_up = 2,
                                      .rate = 5000,
                                      .seconds = 8});
  const Report& flood = report["flood"];
  ASSERT_LT(flood["gets_served_share"], 0.5) << report;
  EXPECT_NEAR(flood["puts_served_share"], flood["gets_served_share"], 0.1);
  EXPECT_EQ(report["probes"]["over_2_s"], 0) << report;
}

TEST(Admission, ASlowNodeThatCarriesItsLoadIsNotRationed) {
  const Report report = run_overload({.nodes = 32,
                                      .ranks_per_node = 16,
                                      .domains = 8,
                                      .link = {.gigabits = 0.1, .packets = 8000, .queue_ms = 400},
                                      .value_bytes = 128,
                                      .get_share = 0.8,
                                      .skew = 1,
                                      .light_calls = 1,
                                      .probes = 1,
                                      .warm_up = 4,
                                      .rate = 15000,
                                      .seconds = 5,
                                      .link_slowdown = 4,
                                      .slow_links = 1,
                                      .slow_from = 0,
                                      .slow_seconds = 5});
  ASSERT_TRUE(report["ok"]) << report;
  EXPECT_EQ(report["flood"]["done"], report["flood"]["offered"]) << report;
  EXPECT_EQ(report["probes"]["over_2_s"], 0) << report;
}

// Eight machines of four nodes are offered five times what they can serve.
TEST(Admission, TwoWeakMachinesInAnOverloadAreNotTakenForSilentAndCostOnlyTheirShare) {
  const Report report =
      run_overload({.nodes = 32,
                    .ranks_per_node = 4,
                    .domains = 8,
                    .copies = 5,
                    .link = {.packets = 2000, .queue_ms = 200, .packet_bytes = 60'000, .nodes = 4},
                    .value_bytes = 64,
                    .get_share = 0.8,
                    .light_calls = 1,
                    .warm_up = 8,
                    .rate = 5000,
                    .seconds = 8,
                    .link_slowdown = 2,
                    .slow_links = 2,
                    .slow_from = 0,
                    .slow_seconds = 8});
  ASSERT_TRUE(report["ok"]) << report;
  EXPECT_EQ(report["rare_paths"].value("accused_silent", 0), 0) << report;
  EXPECT_GT(report["flood"]["goodput"], 800) << report;
  EXPECT_LT(report["flood"]["unknown_share"], 0.01) << report;
}

TEST(Admission, ARepeatedCallIsServedOnARankWhoseWindowHasClosed) {
  const Report report = run_overload({.nodes = 16,
                                      .ranks_per_node = 8,
                                      .link = {.gigabits = 0.1, .packets = 1000, .queue_ms = 200},
                                      .value_bytes = 128,
                                      .get_share = 0.8,
                                      .skew = 1,
                                      .light_calls = 1,
                                      .probes = 1,
                                      .warm_up = 5,
                                      .rate = 15000,
                                      .seconds = 20});
  ASSERT_GT(report["flood"]["unavailable"], report["flood"]["done"]) << report;
  EXPECT_LT(report["probes"]["longest_s"], 4) << report;
}

}  // namespace
}  // namespace holdfast::sim
