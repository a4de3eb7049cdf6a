#include "testing/harness/chaos/worker/caller.h"

#include "tests/support/test_job.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;

TEST(OverdueCall, FailsTheRunOnceAndIsTriedOn) {
  const core::TestJob job(5);
  core::Stores ranks = job.open_stores();
  const tools::ScratchDirectory files;
  const Plan plan;
  Caller caller(ranks[0], plan, {}, files.path() / "rank");
  const core::Call get{.key = std::string(kControlPrefix) + "key"};
  EXPECT_EQ(caller.run(get, wall_time() + 1min, wall_time() + 1min).status,
            core::Status::kNotFound);
  EXPECT_TRUE(caller.findings().violations.empty());

  for (size_t rank = 1; rank < ranks.size(); ++rank) core::crash(ranks[rank]);
  const Time give_up = wall_time() + Limits{}.call;
  EXPECT_GE(caller.run(get, give_up, wall_time()).end, give_up);
  ASSERT_EQ(caller.findings().violations.size(), 1);
  EXPECT_EQ(caller.findings().violations[0].flaw, Flaw::kUnusable);
}

}  // namespace
}  // namespace holdfast::harness
