// The races that the protocol's rules exist for, each as a short story.

#include <gtest/gtest.h>

#include "tests/sim/script.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

TEST(Race, APrimaryThatWakesWithAStoppedClockServesNoOldValue) {
  Script job(Script::job(9, 4));
  job.put("old");
  job.faults.pause_with_clock_stopped({job.primary()}, 20s);
  job.until([&] { return !job.is_listed(job.primary()); });
  ASSERT_EQ(job.put("new").status, Status::kOk);

  // It wakes cut off, so that no news of the failover can reach it before it answers.
  job.faults.apply(FaultKind::kDeafen, {job.primary()}, kForGood);
  job.faults.break_connections({job.primary()});
  EXPECT_NE(job.get(job.primary()), "old");
  job.faults.heal();
  job.pass(2s);
  EXPECT_EQ(job.get(job.primary()), "new");
}

TEST(Race, ADeposedPrimaryAcknowledgesNoWrite) {
  Script job(Script::job(9, 4));
  job.put("first");
  job.faults.apply(FaultKind::kDeafen, {job.primary()}, kForGood);
  job.faults.pause_with_clock_stopped({job.primary()}, 3s);
  job.until([&] { return !job.is_listed(job.primary()); });
  job.put("second");

  // Its appends reach the followers, who are in a later generation.
  EXPECT_EQ(job.finish(job.start(job.primary(), Op::kPut, "third")).status, Status::kUnknown);
  EXPECT_GT(job.count("old_generation_refused"), 0);
  EXPECT_EQ(job.get(job.client()), "second");
}

// On narrow links, learners that pulled the tail's values too kept it from ever committing.
TEST(Race, ARangeThatServesStartsNoCopyUntilItsInheritedTailHasCommitted) {
  Script job(Script::job(9, 4));
  const RangeId range = job.cluster.layout().range_of("key");
  const auto has_new_copy = [&] {
    return std::ranges::any_of(std::array{0U, 1U, 2U, 3U, 4U}, [&](size_t place) {
      return job.cluster.process(job.outsider(place)).peer().replica(range) != nullptr;
    });
  };
  job.put("first");
  job.faults.apply(FaultKind::kPause, {job.holder(3)}, 150ms);
  const auto write = job.start(job.client(), Op::kPut, "second");
  job.pass(5ms);
  job.faults.apply(FaultKind::kKill, {job.primary()}, kForGood);
  job.pass(130ms);
  ASSERT_TRUE(job.serves() && !job.is_listed(job.primary()));
  EXPECT_GT(job.count("tail_inherited"), 0);
  EXPECT_FALSE(has_new_copy());
  EXPECT_EQ(job.finish(write).status, Status::kOk);
  job.until(has_new_copy);
}

TEST(Race, AWinnerWhosePrimaryDiesBeforeAnsweringHearsThatItWon) {
  Script job(Script::job(9, 4));
  const Version free = job.put("free").version;
  const auto claim = job.start(job.client(), Op::kPutIf, "mine", free);
  job.until_sent(job.primary(), "Append");
  job.faults.apply(FaultKind::kPowerLoss, {job.primary()}, kForGood);

  EXPECT_EQ(job.finish(claim).status, Status::kOk);
  EXPECT_GT(job.count("tail_inherited"), 0);
  EXPECT_EQ(job.finish(job.start(job.outsider(), Op::kPutIf, "yours", free)).status,
            Status::kConflict);
}

TEST(Race, DuplicatesThatArriveMinutesLateCountOnce) {
  Job doubling = Script::job(6, 3);
  doubling.model.double_chance = 1;
  doubling.model.lateness = 3min;
  Script job(doubling);
  for (int add = 0; add < 30; ++add) job.finish(job.start(job.client(), Op::kAdd, "", 1));
  job.pass(3min);

  EXPECT_GT(job.count("write_stale"), 0);
  EXPECT_EQ(job.finish(job.start(job.client(), Op::kAdd, "", 1)).number, 31);
}

// Each hop keeps room at the range for a request until it is answered.
TEST(Race, ADuplicateThatNobodyWaitsForIsAnsweredToo) {
  Job doubling = Script::job(6, 3);
  doubling.model.double_chance = 1;
  doubling.model.lateness = 10s;
  Script job(doubling);
  for (int add = 0; add < 30; ++add) job.finish(job.start(job.client(), Op::kAdd, "", 1));

  const uint64_t before = job.count("write_stale");
  for (uint64_t stale = before; stale < before + 10;) {
    job.until_sent(job.primary(), "Reply");
    ASSERT_LE(job.count("write_stale"), stale + 1);
    stale = job.count("write_stale");
  }
}

TEST(Race, APrimaryThatRestartsEmptyBeforeAnyoneNoticesIsNotTrusted) {
  Script job(Script::job(9, 4));
  job.put("kept");
  job.faults.apply(FaultKind::kPowerLoss, {job.primary()}, 1us);
  job.until([&] { return job.view().member(job.primary()).incarnation.value == 1; });
  EXPECT_FALSE(job.is_listed(job.primary()));

  job.until([&] { return job.cluster.process(job.primary()).live(); });
  EXPECT_EQ(job.get(job.primary()), "kept");
  job.until([&] { return job.is_listed(job.primary()); });
  EXPECT_EQ(job.get(job.client()), "kept");
}

// The followers hold the write only as tail, and cannot know that it was acknowledged.
TEST(Race, ALoneSurvivorCopiesItsUncommittedTailToo) {
  Script job(Script::job(9, 3));
  ASSERT_EQ(job.put("acknowledged").status, Status::kOk);
  job.faults.apply(FaultKind::kKill, {job.holder(0), job.holder(1)}, kForGood);
  job.until([&] { return !job.serves(); });
  job.until([&] { return job.serves(); });
  EXPECT_GT(job.count("copy_while_too_few"), 0);

  job.faults.apply(FaultKind::kKill, {job.holder(2)}, kForGood);
  EXPECT_EQ(job.get(job.client()), "acknowledged");
}

// The council may list the learner at any time after it was asked to.
TEST(Race, NoWriteIsAcknowledgedWithoutALearnerWhosePromotionIsPending) {
  Script job(Script::job(9, 4));
  job.put("before");
  job.faults.apply(FaultKind::kKill, {job.holder(3)}, kForGood);
  job.until_sent(job.primary(), "CopyPage");  // The table.
  job.until_sent(job.primary(), "CopyPage");  // The records.
  job.until_sent(job.outsider(), "CopyAsk");
  job.faults.apply(FaultKind::kPause, {job.outsider()}, 3s);
  job.pass(1ms);

  ASSERT_EQ(job.put("meanwhile").status, Status::kOk);
  job.until([&] {
    return job.is_listed(job.outsider()) && job.cluster.process(job.outsider()).running();
  });
  job.faults.apply(FaultKind::kKill, {job.holder(0), job.holder(1)}, kForGood);
  EXPECT_EQ(job.get(job.client()), "meanwhile");
}

// A follower that cleared its tail on hearing of a new generation would lose the write here.
TEST(Race, ATailOutlivesASecondFailoverDuringTailAgreement) {
  Script job(Script::job(11, 5));
  ASSERT_EQ(job.put("acknowledged").status, Status::kOk);
  job.faults.obstruct({job.holder(1)}, {job.holder(2), job.holder(3), job.holder(4)}, {}, kForGood);
  job.faults.apply(FaultKind::kKill, {job.holder(0)}, kForGood);
  job.until_sent(job.holder(1), "Append");
  job.pass(10ms);
  job.faults.apply(FaultKind::kKill, {job.holder(1)}, kForGood);

  EXPECT_EQ(job.get(job.client()), "acknowledged");
}

// One follower has a write that the primary never saw. A copy from it would spread that write.
TEST(Race, AWriteThatOnlyAFollowerHasIsNeitherCopiedNorCommitted) {
  Script job(Script::job(9, 4));
  job.put("kept");
  job.faults.obstruct({job.holder(0)}, {job.holder(1), job.holder(3)}, {}, kForGood);
  job.start(job.holder(0), Op::kPut, std::string(8192, 'x'));  // Too large for a chain.
  job.pass(1ms);
  job.faults.apply(FaultKind::kKill, {job.holder(0)}, kForGood);
  job.until([&] { return job.is_listed(job.outsider()); });
  EXPECT_GT(job.count("tail_truncated"), 0);

  job.faults.apply(FaultKind::kKill, {job.holder(1), job.holder(3)}, kForGood);
  EXPECT_EQ(job.get(job.client()), "kept");
}

TEST(Race, ADeadCouncilsLastDecisionDoesNotSplitARecovery) {
  Script job(Script::job(7, 5));
  const std::vector<Member> seats = job.view().council();
  const Ranks dead = {seats[0].rank, seats[1].rank, seats[2].rank, seats[3].rank};
  const Ranks survivors = job.faults.all_but(dead);
  const Rank asker = survivors[0];
  const Rank voter = survivors[1];

  // A majority decides a view that nobody else hears of, and dies.
  job.faults.obstruct(dead, {voter}, {}, 3s);
  job.faults.obstruct(dead, {asker, survivors[2]}, {}, kForGood);
  job.faults.apply(FaultKind::kPause, survivors, 1s);
  const Join join{job.view().member(survivors[2]), {1}, {}, {}, 1, true};
  job.cluster.process(dead[0]).call({.op = Op::kJoin, .value = encode_value(join)},
                                    [](const auto&) {});
  job.until([&] { return job.view().epoch().value == 1; });
  job.faults.apply(FaultKind::kPowerLoss, dead, kForGood);
  job.pass(2s);
  job.cluster.forget_lost_views();

  // Its decision reaches the voter after that has accepted the recovery's, but before it is told.
  job.cluster.process(asker).call(
      {.op = Op::kRecover, .value = encode_value(Recovery{dead, false, true})}, [](const auto&) {});
  job.until_sent(voter, "Accepted");
  job.faults.obstruct({asker, survivors[2]}, {voter}, {}, 1s);
  job.pass(5s);
  EXPECT_TRUE(job.cluster.process(voter).peer().view().is_dead(seats[0]));
  EXPECT_TRUE(job.cluster.process(voter).peer().view().is_up(join.replaces));
}

TEST(Race, ALookupOnARankThatIsCutOffEndsInTime) {
  Script job(Script::job(40, 3));
  job.faults.apply(FaultKind::kPartition, {job.client()}, kForGood);
  const Instant began = job.cluster.now();
  EXPECT_EQ(job.finish(job.start(job.client(), Op::kLocate)).status, Status::kUnavailable);
  EXPECT_LT(job.cluster.now() - began, 2s);
}

TEST(Race, ARangeWhoseHoldersAllDieIsUnavailableAndNeverEmpty) {
  Script job(Script::job(9, 3));
  job.put("lost");
  job.faults.apply(FaultKind::kKill, {job.holder(0), job.holder(1), job.holder(2)}, 1s);
  job.pass(40s);
  EXPECT_EQ(job.get(job.client()), "unavailable");
  EXPECT_EQ(job.get(job.primary()), "unavailable");
}

TEST(Race, AllHoldersPausedAndSuspendedLoseNothing) {
  Script job(Script::job(9, 3));
  job.put("kept");
  job.faults.apply(FaultKind::kPause, {job.holder(0), job.holder(1), job.holder(2)}, 1min);
  job.pass(30s);
  EXPECT_EQ(job.get(job.client()), "unavailable");
  job.pass(33s);
  EXPECT_EQ(job.get(job.client()), "kept");
}

TEST(Race, AGetOutlivesTheLossOfAFollowerWithoutBeingSentAgain) {
  for (const size_t victim : {0, 3}) {
    Script job(Script::job(8, 4));
    job.put("one");
    job.pass(1s);
    job.faults.apply(FaultKind::kPowerLoss, {job.holder(victim)}, kForGood);
    const Instant began = job.cluster.now();
    EXPECT_EQ(job.get(job.client()), "one");
    EXPECT_LT(job.cluster.now() - began, 400ms);
    EXPECT_EQ(job.count("call_sent_again"), victim == 0 ? 1U : 0U);
  }
}

}  // namespace
}  // namespace holdfast::sim
