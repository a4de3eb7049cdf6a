// Ranks that the operator takes out of a job.

#include <gmock/gmock.h>

#include "protocol/membership/view/announcements.h"
#include "tests/sim/script.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

Script::Pending drain(Script& job, Rank through, Rank rank) {
  return job.start(through, Op::kDrain, encode(Drain{{job.view().member(rank)}}));
}

TEST(Drain, ThoseThatRaceLeaveEveryRangeItsCopies) {
  Script job(Script::job(9, 4));
  job.put("value");
  const Ranks all = job.faults.all_but({});
  std::vector<Script::Pending> drains;
  for (const Rank rank : all) drains.push_back(drain(job, rank, rank));
  job.pass(5s);
  Ranks staying = all;
  std::erase_if(staying, [&](Rank rank) { return job.view().is_leaving(rank); });
  ASSERT_THAT(staying, testing::SizeIs(4));
  for (const Rank rank : all) {
    const bool stays = job.view().is_up(rank);
    EXPECT_EQ(job.finish(drains[rank.value]).status, stays ? Status::kConflict : Status::kOk);
    EXPECT_EQ(job.is_listed(rank), stays);
    EXPECT_EQ(job.finish(job.start(rank, Op::kGet)).status, stays ? Status::kOk : Status::kClosed);
  }
}

TEST(Drain, ThoseThatRaceUnforcedLeaveFiveNodesInThreeDomains) {
  Job plan = Script::job(9, 3);
  plan.sites = uniform_sites(9, 1, 3);
  Script job(plan);
  for (const Rank rank : job.faults.all_but({})) {
    const Drain own{.members = {job.view().member(rank)}, .keeps_margin = true};
    job.start(rank, Op::kDrain, encode(own));
  }
  job.pass(5s);
  EXPECT_EQ(job.view().left_without({}), (Floor{5, 3}));
}

TEST(Drain, RecoverMendsTheLossOfAChassisWhileAnotherIsDrained) {
  Job plan = Script::job(18, 4);
  plan.sites = uniform_sites(6, 3, 2);
  Script job(plan);
  job.put("before");
  Drain drained;
  Ranks lost;
  for (uint32_t rank = 0; rank < 6; ++rank) {
    drained.members.push_back({{rank}});
    lost.push_back({rank + 6});
  }
  const Rank stays{17};
  job.faults.apply(FaultKind::kPowerLoss, lost, kForGood);
  ASSERT_EQ(job.finish(job.start(stays, Op::kDrain, encode(drained))).status, Status::kOk);
  job.pass(10s);
  ASSERT_EQ(outage_of(job.view()).unavailable, 0);
  const auto serves_on = [&](Member who) { return !job.view().has_handed_over(who); };
  ASSERT_TRUE(std::ranges::any_of(drained.members, serves_on));

  const std::string recovery = encode(Recovery{.dead = lost});
  ASSERT_EQ(job.finish(job.start(stays, Op::kRecover, recovery)).status, Status::kOk);
  job.pass(5s);
  ASSERT_EQ(outage_of(job.view()).unavailable, 0);
  EXPECT_THAT(job.cluster.lowerings(), testing::Not(testing::IsEmpty()));
  for (const Member who : drained.members) EXPECT_TRUE(job.view().has_handed_over(who));
  EXPECT_EQ(job.get(stays), "before");
  EXPECT_EQ(job.finish(job.start(stays, Op::kPut, "after")).status, Status::kOk);
}

TEST(Drain, APausedRankStaysOutWhenItWakes) {
  Script job(Script::job(9, 4));
  job.put("value");
  job.faults.apply(FaultKind::kPause, {job.primary()}, 5s);
  job.pass(1s);
  ASSERT_EQ(job.finish(drain(job, job.client(), job.primary())).status, Status::kOk);
  job.pass(8s);
  EXPECT_FALSE(job.is_listed(job.primary()));
  EXPECT_EQ(job.finish(job.start(job.primary(), Op::kGet)).status, Status::kClosed);
}

TEST(Drain, TheJobWaitsForTheRestartOfItsLastWorker) {
  for (const bool restarts : {true, false}) {
    Script job(Script::job(9, 4));
    const Rank worker = job.primary();
    job.put("value");
    for (const Rank rank : job.faults.all_but({worker})) {
      job.cluster.process(rank).call({.op = Op::kClose, .timeout = 1h}, [](const auto&) {});
    }
    job.pass(1s);
    ASSERT_EQ(job.finish(drain(job, worker, worker)).status, Status::kOk);
    job.until([&] { return job.cluster.process(worker).peer().replaced(); });
    job.cluster.kill(job.cluster.process(worker));
    job.pass(20s);
    if (restarts) job.cluster.restart(worker);
    job.pass(20s);
    ASSERT_EQ(job.view().closing(), !restarts);
    if (restarts) {
      EXPECT_EQ(job.get(worker), "value");
    }
  }
}

TEST(Drain, TheJobWaitsForAsLongAsALauncherAnnouncesTheRestart) {
  Script job(Script::job(9, 4));
  const Rank worker = job.primary();
  ASSERT_EQ(job.finish(drain(job, worker, worker)).status, Status::kOk);
  job.until([&] { return job.cluster.process(worker).peer().replaced(); });
  const auto ignore = [](const auto&) {};
  for (const Rank rank : job.faults.all_but({worker})) {
    job.cluster.process(rank).call({.op = Op::kClose, .timeout = 1h}, ignore);
  }
  const Value awaited = encode_value(std::vector{job.view().member(worker)});
  for (int round = 0; round < 90; ++round) {
    job.cluster.process(job.client()).call({.op = Op::kAwait, .value = awaited}, ignore);
    job.pass(1s);
  }
  EXPECT_FALSE(job.view().closing());
  job.pass(40s);
  EXPECT_TRUE(job.view().closing());
}

}  // namespace
}  // namespace holdfast::sim
