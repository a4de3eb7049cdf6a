// Gets read the committed value, so the checks must count its fragments too.
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

TEST(LostUnderOverwrite, IsNotedWhileTheOverwriteIsUncommitted) {
  CodedScript job;
  ASSERT_EQ(job.put(CodedScript::block(1)).status, Status::kOk);
  job.pass(1s);
  const Ranks keepers = job.plain_keepers(job.head().code().parity + 1);

  // The overwrite stays in every holder's tail while the followers' answers are delayed.
  const std::vector<bool> none(job.cluster.layout().size());
  Obstacle delay{none, none, 240ms};
  for (const size_t place : {1, 2, 3}) delay.from[job.holder(place).value] = true;
  delay.to[job.primary().value] = true;
  job.cluster.network().add(delay);
  const auto overwrite = job.start(job.primary(), Op::kPut, "small");
  job.pass(5ms);
  const Epoch before = job.view().epoch();
  EXPECT_FALSE(job.cluster.was_lost_since(job.range(), before));

  job.faults.apply(FaultKind::kKill, keepers, kForGood);
  job.until([&] { return job.view().epoch() > before; });
  EXPECT_TRUE(job.cluster.was_lost_since(job.range(), before));
  EXPECT_FALSE(overwrite->has_value());
  EXPECT_EQ(job.finish(overwrite).status, Status::kOk);
}

}  // namespace
}  // namespace holdfast::sim
