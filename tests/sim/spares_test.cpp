// A restart must never leave the job weaker than leaving the rank dead.

#include <gmock/gmock.h>

#include "tests/sim/script.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

Job in_chassis(uint32_t nodes, uint32_t nodes_per_chassis) {
  Job job = Script::job(nodes, 4);
  job.sites = uniform_sites(nodes, 1, nodes_per_chassis);
  return job;
}

size_t ranges_on(const Script& job, Rank rank) {
  return job.view().ranges_of(job.view().member(rank)).size();
}

// Kills the ranks below `dead`, and then starts rank 0 again.
void restart_first_of(Script& job, uint32_t dead, const Site& site) {
  Ranks victims;
  for (uint32_t rank = 0; rank < dead; ++rank) victims.push_back({rank});
  job.faults.apply(FaultKind::kKill, victims, kForGood);
  job.pass(3s);
  job.cluster.restart({0}, {site});
  job.pass(5s);
  ASSERT_TRUE(job.view().is_up(Rank{0}));
}

TEST(Spares, OneInANewChassisTakesOnlyItsShare) {
  Script job(in_chassis(24, 8));
  restart_first_of(job, 1, {"spare", "spares"});
  EXPECT_THAT(ranges_on(job, {0}), testing::AllOf(testing::Gt(0U), testing::Le(6U)));
}

TEST(Spares, OneRankDoesNotStandInForALostChassis) {
  for (const Site& site : {Site{"spare", "spares"}, Site{"node0", "chassis0"}}) {
    Script job(in_chassis(24, 6));
    restart_first_of(job, 6, site);
    EXPECT_THAT(ranges_on(job, {0}), testing::AllOf(testing::Gt(0U), testing::Le(6U)));
    for (RangeId range; range.value < 24; range = range.next()) {
      EXPECT_EQ(job.view().range(range).holders.size(), 4U);
    }
  }
}

TEST(Spares, OneRankDoesNotStandInForALostNodeOfFour) {
  for (const uint32_t nodes_per_chassis : {0U, 2U, 4U}) {
    Job shape = Script::job(4, 4);
    shape.sites = uniform_sites(4, 6, nodes_per_chassis);
    Script job(shape);
    restart_first_of(job, 6, shape.sites[0]);
    EXPECT_THAT(ranges_on(job, {0}), testing::AllOf(testing::Gt(0U), testing::Le(6U)));
  }
}

TEST(Spares, TheLastRankOfAChassisHoldsEveryRangeIfTheFloorNeedsIt) {
  Script job(in_chassis(12, 6));
  for (const uint32_t rank : {1U, 2U, 3U, 4U, 5U}) {
    job.faults.apply(FaultKind::kKill, {{rank}}, kForGood);
    job.pass(3s);
  }
  EXPECT_EQ(ranges_on(job, {0}), 12U);
}

TEST(Spares, AfterARecoveryRangesSpanTwoDomainsOnceMostRanksAreBack) {
  Script job(in_chassis(12, 6));
  const Ranks lost{{0}, {1}, {2}, {3}, {4}, {5}};
  job.faults.apply(FaultKind::kPowerLoss, lost, kForGood);
  job.finish(job.start({6}, Op::kRecover, encode(Recovery{lost, false, true})));
  job.pass(3s);
  job.cluster.restart({0}, {Site{"spare", "spares"}});
  job.pass(5s);
  EXPECT_LE(ranges_on(job, {0}), 6U);
  EXPECT_EQ(job.view().floor().domains, 1U);
  for (const Rank rank : std::span(lost).subspan(1)) {
    job.cluster.restart(rank, {Site{"spare" + std::to_string(rank.value), "chassis1"}});
  }
  job.until([&] { return job.view().floor().domains == 2; });
}

TEST(Spares, OneDoesNotRaiseTheFloorOfAJobInOneChassis) {
  Script job(in_chassis(4, 4));
  restart_first_of(job, 1, {"spare", "spares"});
  ASSERT_EQ(ranges_on(job, {0}), 4U);
  job.faults.apply(FaultKind::kKill, {{0}}, kForGood);
  job.pass(1s);
  EXPECT_EQ(job.finish(job.start({1}, Op::kPut, "stored")).status, Status::kOk);
}

}  // namespace
}  // namespace holdfast::sim
