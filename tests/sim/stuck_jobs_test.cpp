// States that searches of seeds found a job unable to leave.
#include <gtest/gtest.h>

#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

// A rank that is suspended twice in a row stays out until two nodes have tested its speed.
void suspend_twice(Script& job, const Ranks& ranks) {
  job.faults.apply(FaultKind::kPause, ranks, 1s);
  job.pass(2s);
  job.faults.apply(FaultKind::kPause, ranks, 1s);
  job.pass(1010ms);
  ASSERT_EQ(job.view().suspended().size(), ranks.size());
}

TEST(StuckJob, TheLastRankThatIsUpTakesSuspendedRanksAsWitnesses) {
  Script job(Script::job(5, 3));
  job.put("kept");
  suspend_twice(job, {job.outsider(0), job.outsider(1)});
  job.faults.apply(FaultKind::kPowerLoss, {job.holder(0), job.holder(1)}, kForGood);
  job.pass(5s);
  EXPECT_EQ(job.get(job.holder(2)), "kept");
}

TEST(StuckJob, OneExaminerThatAlwaysFailsARankDoesNotKeepItOut) {
  Job shape = Script::job(8, 3);
  shape.model.node_bytes_per_second = 3e7;
  Script job(shape);
  const Rank rank{0};
  const Rank first_examiner{4};
  suspend_twice(job, {rank});
  job.faults.obstruct({first_examiner}, {rank}, 60ms, kForGood);
  EXPECT_TRUE(job.cluster.agenda().run_until([&] { return job.view().is_up(rank); }, 30s));
}

}  // namespace
}  // namespace holdfast::sim
