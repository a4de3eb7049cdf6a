#include "testing/sim/measures/scale.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

// Simulated time does not depend on the machine, so these limits are safe in a test.
namespace holdfast::sim {
namespace {

Report run_with(std::string_view fault) {
  const Report report = run_at_scale({.nodes = 64,
                                      .ranks_per_node = 4,
                                      .nodes_per_domain = 8,
                                      .links = 64,
                                      .block_megabytes = 50,
                                      .faults = {harness::parse_fault(fault)}});
  EXPECT_EQ(report["ok"], true) << report.dump(2);
  EXPECT_EQ(report["through_faults"]["errors"], 0);
  EXPECT_EQ(report["end"]["healthy_ranks_suspended"], 0);
  return report["through_faults"];
}

TEST(Scale, AKilledNodeStallsKeysForUnder100Milliseconds) {
  EXPECT_LT(run_with("kill:rank=0@0.1")["stall_ms"], 100);
}

TEST(Scale, ASilentChassisIsRebuiltOnceAndStallsKeysForUnder430Milliseconds) {
  const Report report = run_with("power:domain=1@0.1");
  EXPECT_LT(report["stall_ms"], 430);
  EXPECT_GE(report["repair_bytes"], 0.99 * report["bytes_lost"].get<double>());
  EXPECT_LE(report["repair_bytes"], 1.1 * report["bytes_lost"].get<double>());
}

TEST(Scale, APauseOf20SecondsMovesNoBlocks) {
  EXPECT_LT(run_with("pause:node=3@0.1+20")["repair_bytes"], 1'000'000);
}

TEST(Scale, CodedBlocksOutliveAChassisAndThenThreeNodesInBursts) {
  const Report report = run_at_scale({.nodes = 60,
                                      .ranks_per_node = 2,
                                      .nodes_per_domain = 3,
                                      .codes_blocks = true,
                                      .block_megabytes = 20,
                                      .peak_seconds = 0.5,
                                      .block_calls = 0.5,
                                      .bursts = {0.1, 2},
                                      .burst_blocks = 4,
                                      .faults = {harness::parse_fault("kill:domain=1@0.105"),
                                                 harness::parse_fault("kill:random=3@2.005")}});
  ASSERT_EQ(report["ok"], true) << report.dump(2);
  EXPECT_EQ(report["through_faults"]["errors"], 0);
  EXPECT_GT(report["blocks"]["calls"], 2 * 4 * 108);
  EXPECT_GT(report["blocks"]["block_rewritten"], 0);
  EXPECT_NEAR(report["footprint"]["first"]["times_the_data"].get<double>(), 1.4, 0.2);
  EXPECT_LT(report["footprint"]["highest"]["times_the_data"], 1.8);
}

using Congested = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(Seeds, Congested, testing::Range(1, 9));

// The links barely carry the calm load, so any repeat or needless view adds to the queues. Packets
// are large, as in a tunnel, so that their limit falls on small messages.
TEST_P(Congested, ASilentChassisStartsNoStorm) {
  const Report report = run_at_scale({.nodes = 32,
                                      .ranks_per_node = 16,
                                      .nodes_per_domain = 4,
                                      .link = {.packets = 3000, .packet_bytes = 60'000},
                                      .block_megabytes = 1,
                                      .ledger_entries = 10,
                                      .faults = {harness::parse_fault("power:domain=1@0.5")},
                                      .seed = static_cast<uint64_t>(GetParam())});
  ASSERT_EQ(report["ok"], true) << report.dump(2);
  EXPECT_EQ(report["end"]["healthy_ranks_suspended"], 0);
  EXPECT_LT(report["faults"][0].at("suspended_ms"), 1500);
  EXPECT_LT(report["through_faults"]["requests_a_call"], 1.5);
  EXPECT_LT(report["through_faults"]["stall_ms"], 3000);
}

TEST(Scale, AFreezeOfTheWholeJobSuspendsNobody) {
  EXPECT_EQ(run_with("pause:all@0.1+1")["views"], 0);
}

}  // namespace
}  // namespace holdfast::sim
