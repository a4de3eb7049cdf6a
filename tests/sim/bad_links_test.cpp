#include <fmt/format.h>
#include <gmock/gmock.h>

#include "tests/sim/busy_job.h"

// Links that are full, cut, slow or half broken. Simulated time does not depend on the machine, so
// these limits are safe in a test.
namespace holdfast::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Not;

using BadLinks = testing::TestWithParam<uint32_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, BadLinks, first_seeds(3));

// Each packet takes 7 ms, and the links are two thirds full before anything fails.
constexpr BusyJob::Shape kFullLinks{.link = {.packets = 150}, .calls_per_rank = 12};
constexpr BusyJob::Shape kFourChassis{.nodes = 32, .ranks_per_node = 2, .nodes_per_domain = 8};

TEST_P(BadLinks, AChassisReturnsToFullLinksWithoutAStorm) {
  BusyJob job(kFullLinks, GetParam());
  job.pass(3s);
  job.excuse(job.domain(1));
  job.faults.apply(FaultKind::kPartition, job.domain(1), 20s);
  job.pass(35s);
  EXPECT_LT(job.load.take_experience().stall, 2s);
  EXPECT_THAT(job.cluster.view().suspended(), IsEmpty());
  EXPECT_EQ(job.healthy_suspended(), 0U);
  EXPECT_LT(job.cluster.count("ballot_outbid"), 20U);
}

TEST_P(BadLinks, AChassisRegainsItsSeatsWithoutEverySeatProbingEveryOther) {
  struct Asks : Observer {
    void on_send(const Process& /*from*/, Member /*to*/, const Envelope& envelope) override {
      const auto* control = std::get_if<MembershipMessage>(&envelope.message);
      count += control != nullptr && std::holds_alternative<AskWitness>(*control) ? 1 : 0;
    }
    uint32_t count = 0;
  } asks;
  BusyJob job(kFullLinks, GetParam());
  job.pass(3s);
  job.excuse(job.domain(1));
  job.faults.apply(FaultKind::kPartition, job.domain(1), 20s);
  job.pass(20s);
  job.cluster.watch(asks);
  job.pass(15s);
  EXPECT_THAT(job.cluster.view().suspended(), IsEmpty());
  EXPECT_LT(asks.count, 80U);
}

TEST_P(BadLinks, FullLinksAtHalfSpeedSuspendNobody) {
  BusyJob job(kFullLinks, GetParam());
  job.pass(3s);
  job.faults.slow_links(job.faults.all_but({}), 2, 10s);
  job.pass(12s);
  job.load.take_experience();
  job.pass(5s);
  EXPECT_EQ(job.load.take_experience().errors, 0U);
  EXPECT_EQ(job.views(), 0U);
}

// Faults that last 10 s have just begun.
void expect_to_settle(BusyJob& job) {
  EXPECT_LT(job.last_change_within(10s), 3s);
  EXPECT_LE(job.views(), 5U);
  EXPECT_LT(job.load.take_experience().stall, 3s);
}

void expect_all_to_return(BusyJob& job) {
  job.pass(3500ms);
  EXPECT_THAT(job.cluster.view().suspended(), IsEmpty());
}

TEST_P(BadLinks, OfTwoChassisThatAreCutFromEachOtherOneStaysOut) {
  BusyJob job(kFourChassis, GetParam());
  const Ranks one = job.domain(GetParam() % 4);
  const Ranks other = job.domain((GetParam() + 1) % 4);
  job.pass(1s);
  job.cut(one, other, 10s);
  job.cluster.agenda().after(2s, [&] { job.excuse(job.cluster.view().suspended()); });
  expect_to_settle(job);
  EXPECT_THAT(job.cluster.view().suspended(), testing::AnyOf(one, other));
  EXPECT_THAT(job.log, Contains(HasSubstr("messages do not get through")));
  expect_all_to_return(job);
}

TEST_P(BadLinks, CallsGoRoundACutBetweenChassisThatShareNoRange) {
  BusyJob job({.nodes = 64, .nodes_per_domain = 8}, GetParam());
  job.pass(1s);
  job.cut(job.domain(0), job.domain(1), 10s);
  job.pass(10s);
  const Experience experience = job.load.take_experience();
  EXPECT_LT(experience.stall, 1s);
  EXPECT_EQ(experience.errors, 0U);
  EXPECT_EQ(job.views(), 0U);
}

TEST_P(BadLinks, TwelveCutPairsOfNodesSettle) {
  BusyJob job(kFourChassis, GetParam());
  job.pass(1s);
  for (int pair = 0; pair < 12; ++pair) {
    const uint32_t one = job.dice.below(32);
    job.cut(job.node(one), job.node((one + 1 + job.dice.below(31)) % 32), 10s);
  }
  expect_to_settle(job);
  expect_all_to_return(job);
}

// The fault lasts 10 s, has just begun, and meets a large write at once.
void expect_out_until_it_works(BusyJob& job, const Ranks& victims) {
  const Instant began = job.cluster.now();
  job.excuse(victims);
  expect_to_settle(job);
  EXPECT_EQ(job.cluster.view().suspended(), victims);
  EXPECT_LT(job.last_failed_put, began + 3s);
  EXPECT_THAT(job.log, Contains(HasSubstr("large packets are lost or slow")));
  expect_all_to_return(job);
  EXPECT_EQ(job.healthy_suspended(), 0U);
}

constexpr BusyJob::Shape kEightNodes{.nodes = 8, .ranks_per_node = 2, .nodes_per_domain = 2};

// From 1 to `last`, by the seed.
uint32_t one_of(uint32_t last) { return 1 + (BadLinks::GetParam() - 1) % last; }

TEST_P(BadLinks, ANodeThatDropsLargePacketsStaysOut) {
  for (const size_t bytes : {size_t{64} << 10, size_t{1} << 20}) {
    for (const bool inbound : {true, false}) {
      SCOPED_TRACE(fmt::format("{} bytes, inbound {}", bytes, inbound));
      BusyJob job(kEightNodes, GetParam());
      const Ranks victims = job.node(one_of(7));
      const Ranks others = job.faults.all_but(victims);
      job.put_blocks({0}, bytes, 50ms);
      if (GetParam() > 1) job.pass(1s);  // Or else from the start.
      job.faults.drop_large_packets(inbound ? others : victims, inbound ? victims : others, 10s);
      expect_out_until_it_works(job, victims);
    }
  }
}

// Its rate is tested only once its queue has drained, which these blocks seldom allow.
TEST_P(BadLinks, ANodeWhoseLinkFallsTo20MegabitsStaysOut) {
  BusyJob job(kEightNodes, GetParam());
  const Ranks victims = job.node(one_of(7));
  job.put_blocks({0}, 8'000'000, 200ms);
  job.pass(1s);
  job.excuse(victims);
  job.faults.slow_links(victims, 25'000.0 / 20, 25s);
  EXPECT_LT(job.last_change_within(25s), 10s);
  EXPECT_EQ(job.cluster.view().suspended(), victims);
  EXPECT_LT(job.last_failed_put, 11s);
  EXPECT_THAT(job.log, Contains(testing::AnyOf(HasSubstr("large packets are lost or slow"),
                                               HasSubstr("messages queue for too long"))));
  expect_all_to_return(job);
  EXPECT_EQ(job.healthy_suspended(), 0U);
}

TEST_P(BadLinks, ASlowNodeDoesNotReturnForBeingAsFastAsAnotherSlowOne) {
  for (const double megabits : {10, 50}) {
    SCOPED_TRACE(megabits);
    BusyJob job(kEightNodes, GetParam());
    const Ranks victims = job.node(2);
    job.excuse(victims);
    job.pass(1s);
    job.faults.drop_large_packets(job.faults.all_but(victims), victims, 6s);
    job.put_blocks({0}, size_t{64} << 10, 50ms);
    job.pass(5s);
    ASSERT_EQ(job.cluster.view().suspended(), victims);
    job.faults.slow_links(victims, 25'000 / megabits, 40s);
    const Rank examiner = job.cluster.view().state(victims.front()).bad_path.value().peer;
    const Ranks other = job.node(job.cluster.layout().node_of(examiner).value == 4 ? 6 : 4);
    job.excuse(other);
    job.faults.slow_links(other, 25'000 / megabits, 40s);
    for (int second = 0; second < 39; ++second) {
      job.pass(1s);
      ASSERT_THAT(job.cluster.view().suspended(), testing::IsSupersetOf(victims)) << second;
    }
    job.pass(10s);
    EXPECT_THAT(job.cluster.view().suspended(), IsEmpty());
    EXPECT_EQ(job.healthy_suspended(), 0U);
  }
}

TEST_P(BadLinks, ANodeReturnsWhereAllLinksAreEquallySlow) {
  for (const uint32_t nodes : {4, 8}) {
    for (const double megabits : {2, 5, 10, 50, 80}) {
      SCOPED_TRACE(fmt::format("{} nodes, {} Mbit/s", nodes, megabits));
      BusyJob job({.nodes = nodes, .nodes_per_domain = 1, .calls_per_rank = 5}, GetParam());
      const Ranks victims = job.node(2);
      job.excuse(job.faults.all_but({}));
      job.pass(1s);
      job.faults.drop_large_packets(job.faults.all_but(victims), victims, 6s);
      for (int block = 0; block < 80; ++block) {
        job.put_blocks({0}, size_t{64} << 10, 1h);
        job.pass(50ms);
      }
      job.pass(1s);
      ASSERT_EQ(job.cluster.view().suspended(), victims);
      ASSERT_TRUE(job.cluster.view().state(victims.front()).bad_path);
      job.faults.slow_links(job.faults.all_but({}), 25'000 / megabits, 20s);
      job.pass(6s);
      EXPECT_THAT(job.cluster.view().suspended(), IsEmpty());
    }
  }
}

constexpr BusyJob::Shape kManySmallPackets{
    .nodes = 8,
    .ranks_per_node = 2,
    .nodes_per_domain = 2,
    .link = {.packets = 20'000, .queue_ms = 200, .packet_bytes = 60'000},
    .calls_per_rank = 200};

// The port has too many small packets, but passes half as many as the others can. When all recover,
// what it did before must not be held against what they do afterwards.
TEST_P(BadLinks, ANodeWhosePortIsOnlyFullIsNotSuspended) {
  for (const Span length : {Span(8s), Span(2500ms), Span(3s)}) {
    BusyJob job(kManySmallPackets, GetParam());
    job.put_blocks({0}, 200'000, 500ms);
    job.pass(1s);
    job.faults.slow_links(job.node(one_of(7)), 30, length);
    job.faults.slow_links(job.faults.all_but(job.node(one_of(7))), 15, length);
    job.pass(length + 2s);
    EXPECT_GT(job.cluster.count("speed_tested"), 0U);
    EXPECT_EQ(job.views(), 0U) << seconds_of(length);
  }
}

// Its queue is longer than the path tests wait for a large probe.
TEST_P(BadLinks, AFullPortIsTakenForNeitherSilenceNorACutNorAWrongMtu) {
  BusyJob job(kManySmallPackets, GetParam());
  const Ranks full = job.node(one_of(7));
  job.excuse(full);
  job.put_blocks({0}, 200'000, 500ms);
  job.pass(1s);
  job.faults.slow_links(full, 30, 8s);
  job.pass(10s);
  EXPECT_GT(job.cluster.count("path_tested"), 0U);
  EXPECT_EQ(job.cluster.count("cut_path_reported") + job.cluster.count("slow_path_reported"), 0U);
  EXPECT_EQ(job.cluster.count("accused_silent"), 0U);
  EXPECT_EQ(job.survey.suspensions()[full.front().value], 1U);
  EXPECT_EQ(job.healthy_suspended(), 0U);
}

// Four nodes share each port, which their calls fill to 80%.
constexpr BusyJob::Shape kMachines{
    .nodes = 32,
    .ranks_per_node = 4,
    .nodes_per_domain = 8,
    .link = {.packets = 6000, .queue_ms = 100, .packet_bytes = 60'000, .nodes = 4}};

Ranks machine(const BusyJob& job, uint32_t number) {
  const uint32_t first = 4 * number;
  return job.faults.ranks_of(std::vector<NodeId>{{first}, {first + 1}, {first + 2}, {first + 3}});
}

TEST_P(BadLinks, AMachineThatCannotCarryItsLoadLeavesOnce) {
  BusyJob::Shape shape = kMachines;
  shape.link.queue_ms = 400;
  BusyJob job(shape, GetParam());
  const Ranks weak = machine(job, GetParam() % 8);
  job.pass(1s);
  job.excuse(weak);
  job.faults.slow_links(weak, 4, 13s);
  job.pass(6s);
  job.load.take_experience();
  EXPECT_EQ(job.last_change_within(6s), 0s);
  EXPECT_EQ(job.load.take_experience().errors, 0U);
  EXPECT_THAT(job.cluster.view().suspended(), testing::IsSubsetOf(weak));
  EXPECT_THAT(job.log, Contains(HasSubstr("messages queue for too long")));
  job.load.set_rate(0);
  job.pass(15s);
  EXPECT_THAT(job.cluster.view().suspended(), IsEmpty());
  EXPECT_EQ(job.healthy_suspended(), 0U);
}

uint32_t views_with_half_speed_machine(BusyJob& job) {
  job.pass(1s);
  job.faults.slow_links(machine(job, 2 * BadLinks::GetParam() % 8), 2, 8s);
  job.pass(5s);
  return job.views();
}

TEST_P(BadLinks, AMachineThatQueuesStaysAndASilentChassisIsStillFoundSoon) {
  BusyJob job(kMachines, GetParam());
  EXPECT_EQ(views_with_half_speed_machine(job), 0U);
  job.faults.apply(FaultKind::kPartition, job.domain(0), 2s);
  job.pass(500ms);  // Watchers that have lately waited for the weak machine allow for that.
  EXPECT_EQ(job.cluster.view().suspended(), job.domain(0));
}

TEST_P(BadLinks, AMachineWhoseShortQueueOverflowsStays) {
  BusyJob::Shape shape = kMachines;
  shape.link.queue_ms = 20;
  BusyJob job(shape, GetParam());
  EXPECT_EQ(views_with_half_speed_machine(job), 0U);
  EXPECT_GT(job.cluster.network().counts().packets_dropped, 100U);
}

TEST_P(BadLinks, AMachineWhoseVeryShortQueueOverflowsStays) {
  BusyJob::Shape shape = kMachines;
  shape.link.queue_ms = 10;
  BusyJob job(shape, GetParam());
  EXPECT_EQ(views_with_half_speed_machine(job), 0U);
  EXPECT_GT(job.cluster.network().counts().packets_dropped, 100U);
}

TEST_P(BadLinks, AMachineThatKeepsDroppingLeavesAsSlowAndNotAsSilent) {
  BusyJob job(kMachines, GetParam());
  const Ranks weak = machine(job, 2 * GetParam() % 8);
  job.pass(1s);
  job.faults.slow_links(weak, 2, 8s);
  job.faults.lose_packets(weak, 0.15, 8s);
  job.pass(5s);
  EXPECT_THAT(job.log, Not(Contains(HasSubstr("for silence"))));
  EXPECT_THAT(job.cluster.view().suspended(), Not(IsEmpty()));
  EXPECT_THAT(job.cluster.view().suspended(), testing::IsSubsetOf(weak));
  job.faults.apply(FaultKind::kPartition, job.domain(0), 2s);
  job.pass(500ms);
  EXPECT_THAT(job.cluster.view().suspended(), testing::IsSupersetOf(job.domain(0)));
  job.excuse(weak);
  job.excuse(job.domain(0));
  EXPECT_EQ(job.healthy_suspended(), 0U);
}

using LossyLinks = testing::TestWithParam<uint32_t>;
INSTANTIATE_TEST_SUITE_P(Seeds, LossyLinks, first_seeds(40));

TEST_P(LossyLinks, RandomLossIsTakenForNeitherACutNorAWrongMtu) {
  BusyJob job({.nodes = 32, .ranks_per_node = 4, .nodes_per_domain = 8}, GetParam());
  const std::vector<NodeId> nodes{{8}, {9}, {10}, {11}};
  job.pass(1s);
  job.excuse(job.faults.ranks_of(nodes));
  job.faults.lose_packets(job.faults.ranks_of(nodes), 0.35, 20s);
  job.pass(20s);
  EXPECT_GT(job.cluster.count("path_tested"), 0U);
  EXPECT_THAT(job.log, Not(Contains(HasSubstr("as messages do not get through"))));
  EXPECT_THAT(job.log, Not(Contains(HasSubstr("as large packets"))));
  EXPECT_EQ(job.healthy_suspended(), 0U);
}

TEST_P(BadLinks, NodesThatLoseAThirdOfTheirPacketsLeaveThoughARangeMustBeCopied) {
  BusyJob job({.ranks_per_node = 2, .calls_per_rank = 100}, GetParam());
  std::vector<NodeId> nodes;
  for (const Member holder : job.cluster.view().range({GetParam() % 32}).holders) {
    if (nodes.size() < 3) nodes.push_back(job.cluster.layout().node_of(holder.rank));
  }
  const Ranks weak = job.faults.ranks_of(nodes);
  job.pass(1s);
  job.excuse(weak);
  job.faults.lose_packets(weak, 0.35, 20s);
  job.pass(20s);
  EXPECT_LT(job.load.take_experience().stall, 10s);
  EXPECT_THAT(job.log, Contains(HasSubstr("as many packets are lost")));
  job.pass(60s);
  EXPECT_THAT(job.cluster.view().suspended(), IsEmpty());
  EXPECT_EQ(job.healthy_suspended(), 0U);
}

// All answers are late here. The first seats are the lossy ones.
TEST_P(BadLinks, LossyNodesLeaveAsSoonWhereAllRanksWaitForCores) {
  BusyJob job({.ranks_per_node = 2, .calls_per_rank = 100}, GetParam());
  for (const Rank rank : job.faults.all_but({})) job.crowd(rank, 40ms);
  std::vector<NodeId> nodes;
  for (const Member seat : job.cluster.view().council()) {
    if (nodes.size() < 3) nodes.push_back(job.cluster.layout().node_of(seat.rank));
  }
  const Ranks weak = job.faults.ranks_of(nodes);
  job.pass(1s);
  job.excuse(weak);
  job.faults.lose_packets(job.faults.all_but({}), weak, 0.3, 10s);
  job.pass(4s);
  EXPECT_THAT(job.cluster.view().suspended(), testing::UnorderedElementsAreArray(weak));
  EXPECT_EQ(job.healthy_suspended(), 0U);
}

TEST_P(BadLinks, NodesThatLoseAThirdOfWhatTheySendLeave) {
  BusyJob job({.calls_per_rank = 100}, GetParam());
  const Members holders = job.cluster.view().range({GetParam() % 16}).holders;
  const Ranks weak{holders[0].rank, holders[1].rank};
  job.pass(1s);
  job.excuse(weak);
  for (const Rank rank : weak)
    job.faults.lose_packets({rank}, job.faults.all_but({rank}), 0.35, 15s);
  job.pass(15s);
  for (const Rank rank : weak) EXPECT_GT(job.survey.suspensions()[rank.value], 0U);
  job.pass(60s);
  EXPECT_THAT(job.cluster.view().suspended(), IsEmpty());
  EXPECT_EQ(job.healthy_suspended(), 0U);
}

TEST_P(BadLinks, NoNodeIsBlamedForTheLossOfAWholeNetwork) {
  BusyJob job({.calls_per_rank = 100}, GetParam());
  job.pass(1s);
  job.faults.lose_packets(job.faults.all_but({}), job.faults.all_but({}), 0.3, 9s);
  job.pass(20s);
  EXPECT_THAT(job.log, Not(Contains(HasSubstr("as many packets are lost"))));
}

TEST_P(BadLinks, NoNodeIsBlamedByChanceWhereAllLoseAFewPackets) {
  for (const double share : {0.01, 0.05}) {
    BusyJob job({.calls_per_rank = 100}, GetParam());
    job.faults.lose_packets(job.faults.all_but({}), job.faults.all_but({}), share, 10s);
    job.pass(10s);
    EXPECT_THAT(job.log, Not(Contains(HasSubstr("now suspended, as")))) << share;
  }
}

TEST_P(BadLinks, LossBetweenTwoDomainsTakesOutOnlyOneOfThem) {
  BusyJob job({.ranks_per_node = 2, .calls_per_rank = 100}, GetParam());
  job.pass(1s);
  job.faults.lose_packets(job.domain(0), job.domain(1), 0.35, 15s);
  job.faults.lose_packets(job.domain(1), job.domain(0), 0.35, 15s);
  job.pass(15s);
  EXPECT_THAT(job.cluster.view().suspended(), Not(IsEmpty()));
  EXPECT_THAT(job.cluster.view().suspended(), testing::AnyOf(testing::IsSubsetOf(job.domain(0)),
                                                             testing::IsSubsetOf(job.domain(1))));
}

TEST_P(BadLinks, OneEndOfALossyPathBetweenHoldersLeaves) {
  BusyJob job({.nodes = 8, .nodes_per_domain = 2}, GetParam());
  const Members holders = job.cluster.view().range({GetParam() % 8}).holders;
  const Ranks ends{holders[0].rank, holders[1].rank};
  job.excuse(ends);
  job.put_blocks(job.faults.all_but(ends).front(), size_t{1} << 20, 200ms);
  job.pass(1s);
  job.faults.lose_packets(ends, ends, 0.2, 30s);
  job.pass(30s);
  EXPECT_THAT(job.log, Contains(HasSubstr("now suspended, as")));
  EXPECT_EQ(job.healthy_suspended(), 0U);
}

TEST(BadLinksOfOneNode, OneThatReachesOnlyOneOtherStaysOut) {
  for (uint32_t reached = 0; reached < 11; ++reached) {
    BusyJob job({.nodes = 12, .calls_per_rank = 5}, 1);
    job.excuse(job.node(11));
    job.pass(1s);
    job.cut(job.node(11), job.faults.all_but({Rank{11}, Rank{reached}}), 25s);
    job.pass(24s);
    EXPECT_EQ(job.survey.suspensions()[11], 1U) << reached;
  }
}

TEST(BadLinksInASmallJob, ANodeThatTheFloorNeedsIsKeptAndNamed) {
  BusyJob job({.nodes = 3, .nodes_per_domain = 1}, 1);
  job.put_blocks({0}, size_t{1} << 20, 200ms);
  job.faults.drop_large_packets(job.faults.all_but(job.node(1)), job.node(1), 10s);
  job.pass(10s);
  EXPECT_EQ(job.views(), 0U);
  EXPECT_THAT(job.log, Contains(HasSubstr("node node1 in chassis1 is not suspended")).Times(1));
}

}  // namespace
}  // namespace holdfast::sim
