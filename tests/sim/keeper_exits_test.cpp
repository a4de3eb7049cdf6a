// Ranks that leave, fail or are restarted while they keep fragments.
#include "sim/faults/departures.h"
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

class KeeperExits : public testing::Test, public CodedScript {
 protected:
  KeeperExits() {
    EXPECT_EQ(put(block(1)).status, Status::kOk);
    pass(3s);
  }

  bool have_exited(const Ranks& ranks) {
    return std::ranges::all_of(ranks, [&](Rank rank) { return cluster.process(rank).dead(); });
  }
  BlockStats blocks() {
    BlockStats sum;
    for (const Process& process : cluster.processes()) {
      if (process.running()) sum.add(process.peer().stats().blocks);
    }
    return sum;
  }
  void leave_no_room_for_rewrites() {
    for (Process& process : cluster.processes()) process.memory().limit(45'000);
  }

  Departures departures{cluster};
};

TEST_F(KeeperExits, AllRanksButOneCanLeaveAtOnce) {
  const Ranks others = faults.all_but({client()});
  departures.leave(others, kForGood);
  until([&] { return have_exited(others); });
  EXPECT_TRUE(reads(client(), block(1)));
}

TEST_F(KeeperExits, AllRanksButOneCanLeaveInTurn) {
  for (const Rank rank : faults.all_but({client()})) {
    departures.leave({rank}, kForGood);
    until([&] { return have_exited({rank}); });
    ASSERT_TRUE(reads(client(), block(1)));
  }
}

TEST_F(KeeperExits, OneThatTheBlockCanSpareLeavesWithNoRewrite) {
  const Ranks leaver = plain_keepers(1);
  departures.leave(leaver, kForGood);
  until([&] { return have_exited(leaver); });
  EXPECT_EQ(count("block_rewritten"), 0);
}

TEST_F(KeeperExits, ADomainCanDieTheMomentThatAnotherHasBeenDrained) {
  const Ranks drained = domain_of(holder(1));
  departures.drain(drained, kForGood);
  until([&] { return have_exited(drained); });
  EXPECT_EQ(find_unsafe_block(cluster), "");
}

TEST_F(KeeperExits, LeaversStayWhileTheBlockCannotBeMadeSafe) {
  leave_no_room_for_rewrites();
  const Ranks leavers = plain_keepers(5);
  departures.leave(leavers, kForGood);
  pass(20s);
  EXPECT_EQ(find_unsafe_block(cluster), "");
  EXPECT_EQ(blocks().unsafe, 1);
  for (Process& process : cluster.processes()) process.memory().lift();
  until([&] { return have_exited(leavers); });
  EXPECT_EQ(find_unsafe_block(cluster), "");
}

TEST_F(KeeperExits, FailedProgramsGoIfTheBlockCanBeReadWithoutThem) {
  leave_no_room_for_rewrites();
  Ranks failed = plain_keepers(7);
  const Rank last = failed.back();
  failed.pop_back();
  departures.leave(failed, kForGood, /*after_error=*/true);
  until([&] { return have_exited(failed); });
  departures.leave({last}, kForGood, /*after_error=*/true);
  pass(20s);
  EXPECT_FALSE(have_exited({last}));
  EXPECT_TRUE(is_readable(cluster, head()));
}

TEST_F(KeeperExits, ARestartDoesNotReplaceAPausedProcessThatHasALastFragment) {
  const Ranks paused = plain_keepers(7);
  faults.apply(FaultKind::kPause, paused, 20s);
  until([&] { return view().suspended().size() == paused.size(); });
  for (const Rank rank : paused) cluster.restart(rank, {.patience = 15s});
  pass(25s);
  EXPECT_GT(count("join_kept_from_last_fragments"), 0);
  EXPECT_TRUE(reads(client(), block(1)));
}

TEST_F(KeeperExits, ARestartReplacesAPausedProcessThatTheBlockCanSpare) {
  const Rank paused = plain_keepers(1).front();
  faults.apply(FaultKind::kPause, {paused}, kForGood);
  until([&] { return !view().is_up(paused); });
  cluster.restart(paused);
  pass(1s);
  EXPECT_TRUE(view().is_up(paused));
}

TEST_F(KeeperExits, TheCountsNeverCallABlockSaferThanItIs) {
  EXPECT_EQ(blocks().fewest_spare, 6);
  EXPECT_EQ(blocks().fragments, 16);
  const Ranks dead = plain_keepers(5);
  faults.apply(FaultKind::kKill, dead, kForGood);
  until([&] { return cluster.process(primary()).peer().view().suspended().size() == dead.size(); });
  until([&] { return blocks().unsafe + blocks().uncounted == 0; });
  EXPECT_EQ(find_unsafe_block(cluster), "");
  const Ranks more = plain_keepers(blocks().fewest_spare);
  EXPECT_GE(more.size(), 2);
  EXPECT_TRUE(is_readable(cluster, head(),
                          [&](Member who) { return std::ranges::count(more, who.rank) == 0; }));
}

TEST_F(KeeperExits, ABlockWhoseKeepersWereKilledIsReportedLost) {
  faults.apply(FaultKind::kKill, plain_keepers(7), 1s);
  until([&] { return blocks().lost == 1; });
  EXPECT_EQ(blocks().lost_keys.at(0).first, kKey);
  EXPECT_TRUE(finish(start(client(), Op::kGet)).is_lost);
}

}  // namespace
}  // namespace holdfast::sim
