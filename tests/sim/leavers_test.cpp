// Crashes in a job most of whose ranks are leaving, or have left.
#include <gtest/gtest.h>

#include "script.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

const Call kPatientLeave{.op = Op::kLeave, .timeout = 1min};

Job saving_job(uint32_t nodes) {
  Job shape = Script::job(nodes, 4);
  shape.model.one_machine = true;
  shape.plan.series.directory = "/saved";
  return shape;
}

bool can_be_saved(const Script& job) {
  const View& view = job.view();
  for (RangeId id; id.value < view.layout().size(); id = id.next()) {
    if (!view.serves_all(id) && !view.is_saved_unserved(id)) return false;
  }
  return view.awaits_last_save();
}

TEST(Leavers, KeepTheLastSnapshotThroughTheCrashOfTheLastTwoRanks) {
  for (Span gap = 0ms; gap <= 400ms; gap += 20ms) {
    Script job(saving_job(8));
    job.put("old");
    for (Rank rank{2}; rank.value < 8; rank = rank.next()) {
      job.start(rank, kPatientLeave);
      job.pass(gap);
    }
    job.faults.apply(FaultKind::kKill, {{0}, {1}}, kForGood);
    job.pass(10s);
    EXPECT_TRUE(can_be_saved(job)) << gap.count();
  }
}

TEST(Leavers, ThatHaveGoneCouldNotHaveWrittenWithTheDead) {
  Script job(saving_job(6));
  job.put("old");
  Ranks dead{{4}, {5}};
  for (const Rank rank : dead) {
    const auto left = job.start(rank, kPatientLeave);
    job.pass(7s);
    ASSERT_TRUE(left->has_value());
  }
  ASSERT_EQ(job.view().council().size(), 3);
  const Rank survivor = job.view().council()[2].rank;
  for (const size_t seat : {0, 1}) dead.push_back(job.view().council()[seat].rank);
  job.faults.apply(FaultKind::kKill, dead, kForGood);
  const Call recover{.op = Op::kRecover, .value = encode_value(Recovery{.dead = dead})};
  ASSERT_EQ(job.finish(job.start(survivor, recover)).status, Status::kOk);
  job.pass(2s);
  EXPECT_EQ(job.get(survivor), "old");
}

TEST(Leavers, TakeTheCopiesOfACrashedRankIfNoOtherCan) {
  int needed = 0;
  for (Span lead = 0ms; lead <= 200ms; lead += 5ms) {
    Script job(saving_job(12));
    job.put("old");
    for (Rank rank{3}; rank.value < 12; rank = rank.next()) job.start(rank, kPatientLeave);
    job.pass(lead);
    needed += job.view().ranges_of(job.view().member({1})).size() == 12 ? 1 : 0;
    job.faults.apply(FaultKind::kKill, {{1}}, kForGood);
    job.pass(10s);
    for (RangeId id; id.value < 12; id = id.next()) {
      ASSERT_TRUE(job.view().serves_all(id)) << lead.count();
    }
    EXPECT_EQ(job.get({0}), "old");
  }
  EXPECT_GT(needed, 0);
}

TEST(Leavers, GoThoughOneFailsWhileTheyWaitForTheSave) {
  for (const FaultKind fault : {FaultKind::kKill, FaultKind::kPause}) {
    Script job(saving_job(6));
    job.put("old");
    job.start({2}, kPatientLeave);
    const std::array left{job.start({3}, kPatientLeave), job.start({4}, kPatientLeave),
                          job.start({5}, kPatientLeave)};
    job.pass(2s);
    job.faults.apply(fault, {{2}}, kForGood);
    job.pass(40s);
    // The floor needs one of them.
    EXPECT_EQ(std::ranges::count_if(left, [](const auto& each) { return each->has_value(); }), 2);
    EXPECT_EQ(job.get({0}), "old");
    EXPECT_EQ(job.finish(job.start({0}, Op::kPut, "new")).status, Status::kOk);
  }
}

TEST(Leavers, ThatAreDrainedKeepSeatsWhileTheyServeOn) {
  Script job(Script::job(7, 0));
  job.put("old");
  const Drain drain{.members = {{{4}}, {{5}}, {{6}}}};
  job.start({0}, {.op = Op::kDrain, .value = encode_value(drain)});
  for (int step = 0; step < 1000 && !job.view().is_leaving({4}); ++step) job.pass(1ms);
  ASSERT_TRUE(job.view().is_leaving({4}));
  job.faults.apply(FaultKind::kKill, {{2}, {3}}, kForGood);
  job.pass(10s);
  EXPECT_EQ(job.view().council().size(), 5);
  job.faults.apply(FaultKind::kKill, {{1}}, kForGood);
  job.pass(10s);
  EXPECT_EQ(job.get({0}), "old");
}

TEST(Leavers, ThatServeOnKeepSeatsUnlessTheyHaveFailed) {
  for (const uint64_t how : {uint64_t{0}, kAfterError}) {
    Script job(Script::job(6, 0));
    job.put("old");
    job.faults.apply(FaultKind::kKill, {{5}}, kForGood);
    job.pass(5s);
    Call leave = kPatientLeave;
    leave.argument = how;
    for (Rank rank{1}; rank.value < 5; rank = rank.next()) job.start(rank, leave);
    job.pass(5900ms);
    EXPECT_EQ(job.view().council().size(), how == kAfterError ? 1 : 3);
    EXPECT_EQ(job.view().suspended().size(), how == kAfterError ? 5 : 3);
    for (Rank rank{1}; rank.value < 5; rank = rank.next()) {
      EXPECT_EQ(job.view().is_up(rank), job.view().is_seated(job.view().member(rank)));
    }
  }
}

}  // namespace
}  // namespace holdfast::sim
