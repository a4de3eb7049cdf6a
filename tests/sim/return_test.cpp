// A domain that comes back after a cut starts no storm.
#include <gtest/gtest.h>

#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

Job in_five_domains(uint32_t nodes) {
  Job job = Script::job(nodes, 5);
  job.sites = uniform_sites(nodes, 1, nodes / 5);
  job.settings.repair_delay = 30s;
  return job;
}

TEST(ReturningDomain, IsSentItsCopiesWithinTheBudgetThoughNoRankIsOutAnyMore) {
  constexpr uint32_t kNodes = 200;
  Script job(in_five_domains(kNodes));
  job.faults.apply(FaultKind::kPause, first_ranks(kNodes / 5), 2s);
  job.pass(2s);
  ASSERT_EQ(job.view().suspended().size(), kNodes / 5);
  job.until([&] { return job.view().suspended().empty(); });
  job.pass(2s);
  EXPECT_LT(job.count("copy_started"), kNodes / 4);
  job.pass(10s);
  for (RangeId range; range.value < kNodes; range = range.next()) {
    EXPECT_EQ(job.view().range(range).holders.size(), 5);
  }
}

TEST(ReturningDomain, TakesItsTimeThroughAQueueInWhichNoDialIsAnsweredInTime) {
  Script job(in_five_domains(40));
  const Ranks inside = first_ranks(8);
  const Ranks outside = job.faults.all_but(inside);
  job.faults.apply(FaultKind::kPartition, inside, 10s);
  job.pass(9s);
  job.faults.break_connections(inside);
  job.faults.obstruct(inside, outside, 200ms, kForGood);
  job.faults.obstruct(outside, inside, 200ms, kForGood);
  job.pass(8s);
  EXPECT_EQ(job.view().suspended().size(), inside.size());
  job.faults.heal();
  job.pass(20s);
  EXPECT_EQ(job.view().suspended().size(), 0);
}

TEST(ReturningDomain, LetsKeysBelowTheFloorTakeWritesAtOnceThoughAQueueLasts) {
  Job shape = Script::job(0, 0);
  shape.sites = uniform_sites(130, 1, 65);
  Script job(shape);
  const Ranks stay = first_ranks(65);
  const Ranks gone = job.faults.all_but(stay);
  for (const Rank rank : gone) {
    Process& process = job.cluster.process(rank);
    process.call({.op = Op::kLeave, .argument = kAfterError}, [&](const auto& outcome) {
      if (outcome && !process.dead()) job.cluster.kill(process);
    });
  }
  job.pass(20s);
  const auto below_floor = [&] {
    size_t count = 0;
    for (RangeId id; id.value < shape.sites.size(); id = id.next()) {
      count += job.view().is_below_floor(id) ? 1 : 0;
    }
    return count;
  };
  ASSERT_EQ(below_floor(), shape.sites.size());

  const Ranks all = job.faults.all_but({});
  job.faults.obstruct(all, all, 40ms, kForGood);
  const auto pass_with_calls = [&](int rounds) {
    for (int round = 0; round < rounds; ++round) {
      for (const Rank rank : stay) job.start(rank, Op::kGet);
      job.pass(500ms);
    }
  };
  pass_with_calls(4);
  for (const Rank rank : gone) job.cluster.restart(rank);
  pass_with_calls(10);
  EXPECT_EQ(job.view().suspended().size(), 0);
  EXPECT_EQ(below_floor(), 0);
}

}  // namespace
}  // namespace holdfast::sim
