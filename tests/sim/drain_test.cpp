// Ranks that the operator takes out of a job.

#include <gmock/gmock.h>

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
