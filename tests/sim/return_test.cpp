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

}  // namespace
}  // namespace holdfast::sim
