// A copy counts by the part of the log that it has, whether or not its member is on the list.

#include "protocol/membership/council/disputes.h"
#include "tests/sim/fill_job.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

void starve_all_but_members(FillJob& job) {
  for (Process& process : job.cluster.processes()) {
    if (!job.state().counts_on(process.member())) process.memory().limit(0);
  }
}

TEST(LastCopies, AnEraseOnAThinListSpoilsNoCopyBehindAFirewall) {
  FillJob job;
  starve_all_but_members(job);
  job.faults.reject({job.holder(1), job.holder(2), job.holder(3)}, kForGood);
  job.until([&] { return job.serves() && job.state().holders.size() == 1; });
  EXPECT_EQ(job.told(job.call(Op::kErase, 1)), "ok");
  job.faults.apply(FaultKind::kKill, {job.holder(0)}, kForGood);
  job.pass(2s);
  job.faults.heal();
  job.until([&] { return job.view().serves_all(job.range); });
  EXPECT_EQ(job.read_some(), "old not_found old");
}

TEST(LastCopies, AResetKeepsTheNewKeysOfPausedFillers) {
  FillJob job;
  job.begin_fill(FaultKind::kKill);
  job.lose_survivors(FaultKind::kKill);
  job.until([&] { return job.view().has_lost_keys(job.range); });
  for (size_t key = 0; key < job.keys.size(); ++key) {
    ASSERT_EQ(job.told(job.call(Op::kPut, key, key == 0 ? "new" : std::string(100'000, 'y'))),
              "ok");
  }
  const Members first = job.state().list();
  for (const Member who : std::span(first).subspan(1))
    job.faults.apply(FaultKind::kPause, {who.rank}, kForGood);
  job.until(
      [&] { return job.serves() && job.state().fillers[1].first > job.state().fillers[0].first; });
  const Recovery reset{.reset_lost = true};
  job.finish(job.start(job.client(), {.op = Op::kRecover, .value = encode_value(reset)}));
  ASSERT_EQ(job.state().holders, Members{first[0]});
  job.faults.apply(FaultKind::kKill, {first[0].rank}, kForGood);
  job.faults.heal();
  job.pass(5s);
  EXPECT_EQ(job.read(0), "new");
}

TEST(LastCopies, NoDisputeSuspendsTheReserveThatHasThem) {
  FillJob job;
  job.begin_fill(FaultKind::kPause);
  job.lose_survivors(FaultKind::kKill);
  const Member reserve = job.view().member(job.holder(2));
  const ViewPtr view = View::advance(View::from_image(job.view().image()), {.resumed = {reserve}});
  Change change;
  const Complaint cut{.suspect = reserve, .accuser = view->member(job.filler())};
  settle_disputes({cut}, *view, change);
  EXPECT_EQ(std::ranges::count(change.silent, reserve), 0);
}

// The first rank that is asked to join has room for the rows, and runs out of memory just then.
TEST(LastCopies, AJoinerThatRefusesABlockOfTheTailIsPassedOver) {
  FillJob job;
  job.faults.apply(FaultKind::kKill, {job.holder(0), job.holder(1)}, kForGood);
  Process* joiner = nullptr;
  job.until([&] {
    for (Process& each : job.cluster.processes()) {
      if (!each.live() || job.state().lists(each.member())) continue;
      if (each.peer().replica(job.range) != nullptr) joiner = &each;
    }
    return joiner != nullptr;
  });
  ASSERT_NE(joiner, nullptr);
  joiner->memory().limit(0);
  job.pass(5s);
  EXPECT_GT(job.count("stage_refused"), 0);
  EXPECT_EQ(job.read(0), "old");
}

TEST(LastCopies, AreReadFromAReserveThatHasNoMemory) {
  FillJob job;
  job.begin_fill(FaultKind::kPause);
  job.write_some();
  job.lose_survivors(FaultKind::kKill);
  for (const size_t place : {2, 3}) job.cluster.process(job.holder(place)).memory().limit(0);
  job.faults.heal();
  job.pass(30s);
  ASSERT_EQ(job.read(2), "unavailable") << "If bug 2131 is fixed, expect the old value.";
  for (Process& process : job.cluster.processes()) process.memory().lift();
  job.pass(15s);
  ASSERT_EQ(job.read_some(), "new not_found old");
  GTEST_SKIP() << "Expected to fail: bug 2131.";
}

TEST(LastCopies, AreReadThoughNoOtherRankHasMemoryForTheTail) {
  FillJob job;
  starve_all_but_members(job);
  job.faults.reject({job.holder(0), job.holder(1)}, kForGood);
  job.pass(30s);
  ASSERT_EQ(job.read(2), "unavailable") << "If bug 2133 is fixed, expect the old value.";
  job.faults.heal();
  job.pass(15s);
  ASSERT_EQ(job.read(2), "old");
  GTEST_SKIP() << "Expected to fail: bug 2133.";
}

}  // namespace
}  // namespace holdfast::sim
