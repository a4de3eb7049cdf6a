// Real processes under load, through each kind of fault that stores like this one are known to
// mishandle. Stalls are for bench/faults.py: these tests must also pass on a busy machine.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "command/system/process.h"
#include "testing/harness/chaos/report/report.h"
#include "testing/harness/chaos/run.h"
#include "testing/harness/load/resources.h"
#include "tests/support/blocks.h"

namespace holdfast::harness {
namespace {

constexpr uint64_t kTinyLinkBudget = 20;  // So that requests are forwarded.

Plan small_plan(std::vector<std::string> faults, double seconds) {
  return {.shape = {.nodes = 12, .ranks_per_node = 1, .nodes_per_domain = 2},
          .links = kTinyLinkBudget,
          .faults = std::move(faults),
          .seconds = seconds,
          .ledger_per_rank = 100,
          .rate = 20,
          .block_bytes = kLargestBlock,
          .largest_block = kLargestBlock,
          .probe_rate = 20};
}

// Every run must keep the promises, and read every key in its audit.
Report survive(const Plan& plan) {
  Evidence evidence =
      run_chaos(plan, {.worker = {HOLDFAST_BINARY_DIR "/bin/holdfast", "chaos", "--worker"},
                       .environment = {{"HOLDFAST_LOG", "off"}},
                       .progress = [](const std::string&) {}});
  Report report(evidence.history, std::move(evidence.timeline));
  EXPECT_TRUE(report.ok()) << to_text(report);
  EXPECT_EQ(report.verdict.audited, plan.audited_keys()) << to_text(report);
  return report;
}

void expect_failover_and_repair(const Report& report) {
  EXPECT_LT(report.fewest_copies, report.script.copies) << to_text(report);
  EXPECT_TRUE(report.full_copies) << to_text(report);
}

TEST(Faults, GuestsFinishABurstBesideASlowNode) {
  Plan plan = small_plan({"slow:node=3@1+2"}, 6);
  plan.shape = {.nodes = 6, .ranks_per_node = 2, .nodes_per_domain = 2};
  plan.guests = 1;
  plan.bursts = {1.5};
  plan.burst_blocks = 1;
  plan.largest_block = 256 << 10;
  const std::vector<BurstNote> bursts = survive(plan).timeline.findings.bursts;
  ASSERT_EQ(bursts.size(), 1);
  EXPECT_GE(bursts[0].bytes, uint64_t{10} << 16);
}

TEST(Faults, TheStoreIsFilledAfterTheLoadAndAllOfItIsAudited) {
  Plan plan = small_plan({}, 0.5);
  plan.largest_block = 256 << 10;
  plan.block_bytes = 1 << 20;
  plan.fill_to_bytes = 20 << 20;
  EXPECT_NEAR(survive(plan).timeline.findings.audited_bytes, plan.fill_to_bytes, 5 << 20);
}

// The node restarts as the load ends, so the views that give it copies again come later.
TEST(Faults, ViewsAndPutsOutsideTheLoadAreRecorded) {
  Plan plan = small_plan({"kill:node=3@0.2+0.79"}, 1);
  plan.rate = plan.probe_rate = plan.block_rate = 0;
  plan.largest_block = 256 << 10;
  const Report report = survive(plan);
  EXPECT_FALSE(report.timeline.later_views.empty()) << to_text(report);
  EXPECT_FALSE(report.weak_spots.long_puts.empty());
}

class DroppedPackets : public testing::Test {
  void SetUp() override {
    if (const auto obstacle = Network::why_unavailable()) GTEST_SKIP() << *obstacle;
  }
};

// Many clusters set arp_ignore, and a new namespace inherits it. Here only the router's is set.
TEST_F(DroppedPackets, NodesReachEachOtherThoughTheRouterAnswersArpOnlyForAPortsOwnAddress) {
  const Network network(2);
  tools::run_tool({.command = {"sh", "-c", "cat >/proc/sys/net/ipv4/conf/all/arp_ignore"}}, "1\n");
  const std::string is_refused =
      fmt::format("LC_ALL=C timeout 20 bash -c ': </dev/tcp/{}/9' 2>&1 | grep -q refused",
                  Network::address_of(core::NodeId{1}));
  EXPECT_NO_THROW(tools::run_tool(
      {.command = {"sh", "-c", is_refused}, .network = network.namespace_of(core::NodeId{0})}, ""));
}

// Each rank is a process with sockets of its own, so this shows what grows with the job: dials on
// cold links, a chassis's joins all at once, and closing. Storing and auditing are its bursts.
TEST(ManyRanks, OpenBurstRestartAChassisAndClose) {
  if (kLargestBlock < size_t{8} << 20) GTEST_SKIP() << "the sanitizers' memory would not fit";
  // 1,024 ranks on 16 cores or more. With hundreds on one core, the heartbeats alone would fill it.
  const auto chassis = static_cast<uint32_t>(std::clamp<size_t>(allowed_cores().size(), 2, 16));
  const Report report =
      survive({.shape = {.nodes = 8 * chassis, .ranks_per_node = 8, .nodes_per_domain = chassis},
               .faults = {"kill:domain=1@1+3"},
               .seconds = 20,
               .ledger_per_rank = 20,
               .rate = 0.5,
               .block_bytes = 0,
               .probe_rate = 0.5,
               .sample = 10});
  EXPECT_TRUE(report.closing()) << to_text(report);
  EXPECT_EQ(report.timeline.views.back().suspended, 0) << to_text(report);
}

TEST(Detection, APausedNodeStopsReadingAndReturnsByItself) {
  expect_failover_and_repair(survive(small_plan({"pause:rank=0@1+3"}, 9)));
}

TEST(Detection, BulkTrafficAndComputationCauseNoCopying) {
  Plan plan = small_plan({"saturate:random=3@0+5.5"}, 6);
  plan.block_rate = 1;
  const Report report = survive(plan);
  EXPECT_GT(report.whole.written_bytes, 5 * kLargestBlock);
  EXPECT_EQ(report.timeline.lost_bytes, 0);
  EXPECT_LT(report.whole.repair_bytes, report.whole.written_bytes) << to_text(report);
}

TEST(Detection, TheWholeJobFreezesAndThaws) {
  EXPECT_TRUE(survive(small_plan({"pause:all@1+3"}, 8)).full_copies);
}

TEST_F(DroppedPackets, ADomainLosesPowerInTheMiddleOfValuesAndRestarts) {
  Plan plan = small_plan({"power:domain=0@1+2"}, 9);
  plan.block_rate = 1;
  expect_failover_and_repair(survive(plan));
}

TEST_F(DroppedPackets, ANodeIsolatedForLongerThanEveryTimerFindsItsWayBack) {
  const Report report = survive(small_plan({"partition:council=1@0.5+33"}, 42));
  expect_failover_and_repair(report);
  EXPECT_EQ(report.timeline.views.back().suspended, 0) << to_text(report);
}

// The submits of its other calls wait for room meanwhile.
TEST_F(DroppedPackets, TheWaitsOfACutOffDomainEndInTime) {
  Plan plan = small_plan({"partition:domain=1@1+6"}, 8);
  plan.shape = {.nodes = 16, .ranks_per_node = 1, .nodes_per_domain = 4};
  plan.rate = 8;
  plan.probe_rate = 2;
  survive(plan);
}

// More calls fail at once than one collect takes, and the caller submits between its collects.
TEST_F(DroppedPackets, TheErrorsOfABusyCutOffNodeAreCollectedInTime) {
  Plan plan = small_plan({"partition:node=3@0.5+7"}, 9);
  plan.rate = 400;
  plan.block_bytes = 0;
  survive(plan);
}

TEST_F(DroppedPackets, NoStepEscapesTheDeadlineWhenLinksWorkOneWay) {
  expect_failover_and_repair(survive(small_plan({"mute:node=2@1+3", "deafen:node=7@1+3"}, 12)));
}

TEST_F(DroppedPackets, TwoHoldersCannotReachEachOther) {
  expect_failover_and_repair(survive(small_plan({"cut:group=2@1+4"}, 12)));
}

TEST(Repair, CopiesStaySpreadAsNodesDieOneAfterAnother) {
  const Report report = survive(
      small_plan({"kill:rank=0@1", "kill:council=1@4", "kill:random=1@7", "kill:random=1@10"}, 15));
  expect_failover_and_repair(report);
  EXPECT_GE(report.timeline.views.back().fewest_domains, 4) << to_text(report);
}

Report repair_under_steady_writes(uint32_t copies) {
  Plan plan = small_plan({"kill:group=2@1"}, 7);
  plan.copies = copies;
  plan.block_bytes = 4 * kLargestBlock;
  plan.rate = 150;
  plan.skew = 0;
  Report report = survive(plan);
  expect_failover_and_repair(report);
  return report;
}

TEST(Repair, EndsUnderSteadyWritesAndCopiesEachByteAboutOnce) {
  const Report report = repair_under_steady_writes(/*copies=*/4);
  EXPECT_LT(report.whole.repair_bytes, 2 * report.timeline.lost_bytes) << to_text(report);
}

TEST(Repair, OfCodedBlocksEndsUnderSteadyWritesAndGathersEachAboutOnce) {
  const Report report = repair_under_steady_writes(/*copies=*/0);
  EXPECT_LT(report.whole.repair_bytes, 2 * report.timeline.held_bytes) << to_text(report);
}

TEST(WrongAnswers, RanksRestartEmptyBeforeAnyoneNotices) {
  const Report report = survive(small_plan({"kill:rank=0@1+0.001", "kill:group=2@4+0.001"}, 9));
  EXPECT_TRUE(report.full_copies) << to_text(report);
  EXPECT_GT(report.whole.repair_bytes, 0);
}

TEST(WrongAnswers, BeyondThePromisesCallsFailAndFailedWritesNeverLand) {
  const Report report = survive(small_plan({"pause:random=7@1+4"}, 10));
  EXPECT_GT(report.verdict.healthy_errors, 0);
  EXPECT_EQ(report.verdict.unresolved, 0);
}

}  // namespace
}  // namespace holdfast::harness
