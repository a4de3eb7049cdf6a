// Gets read the committed value, so the checks must count its fragments too.
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

// An overwrite stays in every holder's tail while the followers' answers are delayed.
void delay_followers(CodedScript& job) {
  const std::vector<bool> none(job.cluster.layout().size());
  Obstacle delay{none, none, 240ms};
  for (const size_t place : {1, 2, 3}) delay.from[job.holder(place).value] = true;
  delay.to[job.primary().value] = true;
  job.cluster.network().add(delay);
}

TEST(LostUnderOverwrite, IsNotedWhileTheOverwriteIsUncommitted) {
  CodedScript job;
  ASSERT_EQ(job.put(CodedScript::block(1)).status, Status::kOk);
  job.pass(1s);
  const Ranks keepers = job.plain_keepers(job.head().code().parity + 1);

  delay_followers(job);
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

TEST(LostUnderOverwrite, AGetEndsLostWhileTheOverwriteIsUncommitted) {
  CodedScript job;
  ASSERT_EQ(job.put(CodedScript::block(1)).status, Status::kOk);
  job.pass(1s);
  // Only their restarts prove that the fragments are gone.
  job.faults.apply(FaultKind::kKill, job.plain_keepers(job.head().code().parity + 1), 1s);
  job.pass(5s);
  delay_followers(job);
  const auto get = job.start(job.primary(), Op::kGet);
  job.pass(100ms);

  const auto overwrite = job.start(job.primary(), Op::kPut, "small");
  job.pass(5ms);
  EXPECT_FALSE(get->has_value());
  EXPECT_TRUE(job.finish(get).is_lost);
  EXPECT_FALSE(overwrite->has_value());
  EXPECT_GT(job.count("read_of_lost_block"), 0);
  EXPECT_EQ(job.finish(overwrite).status, Status::kOk);
  EXPECT_EQ(job.get(job.client()), "small");
}

// A recovery may answer a get, and commit an overwrite, in the turn in which it installs its view.
TEST(LostUnderOverwrite, IsNotedWhenTheJobGoesBackToASurvivorsView) {
  CodedScript job;
  ASSERT_EQ(job.put(CodedScript::block(1)).status, Status::kOk);
  job.pass(1s);
  const Rank survivor = job.primary();
  const Epoch before = job.view().epoch();
  job.faults.apply(FaultKind::kPartition, {survivor}, kForGood);
  job.until([&] { return job.view().epoch() > before; });
  job.cluster.forget_lost_views();
  EXPECT_FALSE(job.cluster.was_lost_since(job.range(), before));

  Ranks others = first_ranks(job.cluster.layout().size());
  std::erase(others, survivor);
  job.faults.apply(FaultKind::kPowerLoss, others, kForGood);
  job.cluster.forget_lost_views();
  ASSERT_EQ(job.view().epoch(), before);
  EXPECT_TRUE(job.cluster.was_lost_since(job.range(), before));
}

}  // namespace
}  // namespace holdfast::sim
