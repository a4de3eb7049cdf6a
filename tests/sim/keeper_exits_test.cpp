// Ranks that leave, fail or are restarted while they keep fragments.
#include "testing/sim/faults/departures.h"
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

// The council must go on deciding while the key's holders are cut off from each other.
Job job_with_unseated_holders() {
  Job job = CodedScript::job();
  for (size_t turns = job.sites.size(); turns > 0; --turns) {
    const Cluster cluster(job, 0);
    const View& view = cluster.view();
    const auto is_seated = [&](Member who) { return view.is_seated(who); };
    if (std::ranges::none_of(view.range(view.layout().range_of(Script::kKey)).holders, is_seated)) {
      return job;
    }
    std::ranges::rotate(job.sites, job.sites.begin() + 1);
  }
  throw std::logic_error("every group of holders has a seat");
}

class KeeperExits : public testing::Test, public CodedScript {
 protected:
  explicit KeeperExits(const Job& launched = job()) : CodedScript(launched) {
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
    for (Process& process : cluster.processes()) {
      if (!is_listed(process.rank())) process.memory().limit(45'000);
    }
  }

  Departures departures{cluster};
};

class KeeperRaces : public KeeperExits {
 protected:
  KeeperRaces() : KeeperExits(job_with_unseated_holders()) {}

  // Its primary dies, and the next one neither has its head nor reaches the followers that do.
  void strand_a_put_at_followers() {
    faults.obstruct({primary()}, {holder(1)}, {}, kForGood);
    faults.obstruct({holder(2), holder(3)}, {holder(1)}, {}, 150ms);
    start(primary(), Op::kPut, block(2));
    until([&] { return !cluster.process(holder(2)).peer().replica(range())->tail().empty(); });
    cluster.kill(cluster.process(primary()));
    until([&] { return !view().is_up(primary()); });
    faults.obstruct(faults.all_but({}), {holder(2), holder(3)}, 250ms, 250ms);
    const Peer& next = cluster.process(holder(1)).peer();
    until([&] { return !next.view().is_up(primary()); });
    EXPECT_TRUE(next.replica(range())->tail().empty());
  }
};

TEST_F(KeeperExits, AllRanksButOneCanLeaveAtOnce) {
  const Ranks others = faults.all_but({client()});
  departures.leave(others, kForGood);
  until([&] { return std::ranges::count_if(cluster.processes(), &Process::live) == 3; });
  EXPECT_TRUE(reads(client(), block(1)));
  for (const Rank rank : others) make_go(cluster, rank);
  until([&] { return have_exited(others); });
  EXPECT_TRUE(reads(client(), block(1)));
}

TEST_F(KeeperExits, ACommittedPutIsAnsweredThoughItsKeepersLeaveAndNoRewriteFits) {
  const StripeName before = head().name;
  const auto put = start(
      client(), {.op = Op::kPut, .key = kKey, .value = Value::copy_of(block(2)), .retry_for = 20s});
  until([&] { return !cluster.process(primary()).peer().replica(range())->tail().empty(); });
  faults.obstruct({holder(1), holder(2), holder(3)}, {primary()}, 150ms, 150ms);
  leave_no_room_for_rewrites();
  departures.leave(plain_keepers(5), kForGood);
  until([&] { return head().name != before; });
  ASSERT_FALSE(is_safe(view(), head(), head().sure));
  pass(1s);
  EXPECT_TRUE(put->has_value());
  EXPECT_EQ(finish(put).status, Status::kOk);
}

TEST_F(KeeperExits, AllRanksButOneCanLeaveInTurn) {
  for (const Rank rank : faults.all_but({client()})) {
    departures.leave({rank}, kForGood);
    make_go(cluster, rank);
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

TEST_F(KeeperRaces, APrimaryThatHasNotHeardOfTheLeaversDoesNotLetThemGo) {
  leave_no_room_for_rewrites();
  const Ranks leavers = plain_keepers(3);
  Ranks heard = leavers;
  heard.insert(heard.end(), {holder(0), holder(1), holder(2), holder(3)});
  faults.obstruct(faults.all_but(heard), {holder(0), holder(1), holder(2), holder(3)}, 50ms, 1s);
  faults.obstruct({holder(0), holder(1), holder(2), holder(3)}, leavers, 50ms, 1s);
  departures.leave(leavers, kForGood);
  pass(20s);
  EXPECT_EQ(find_unsafe_block(cluster), "");
}

TEST_F(KeeperRaces, AHeadInThePrimarysTailHoldsItsKeepers) {
  const Ranks leavers = plain_keepers(3);
  ASSERT_EQ(finish(start(client(), Op::kErase)).status, Status::kOk);
  faults.obstruct({holder(1), holder(2), holder(3)}, {primary()}, 50ms, 1s);
  start(client(), Op::kPut, block(2));
  until([&] { return !cluster.process(primary()).peer().replica(range())->tail().empty(); });
  leave_no_room_for_rewrites();
  departures.leave(leavers, kForGood);
  pass(20s);
  EXPECT_EQ(head().size, kBlockBytes);
  EXPECT_EQ(find_unsafe_block(cluster), "");
}

TEST_F(KeeperRaces, AHeadThatOnlyAFollowerHasHoldsItsKeepers) {
  const Ranks leavers = plain_keepers(3);
  ASSERT_EQ(finish(start(client(), Op::kErase)).status, Status::kOk);
  pass(3s);
  strand_a_put_at_followers();
  departures.leave(leavers, kForGood);
  until_sent(holder(1), "NeedAnswer");
  EXPECT_TRUE(cluster.process(holder(2)).peer().replica(range())->tail().empty());
  until([&] { return have_exited(leavers); });
  EXPECT_EQ(find_unsafe_block(cluster), "");
}

TEST_F(KeeperRaces, AHeadThatOnlyAFollowerHasIsNotSwept) {
  // Keepers list their new fragments a second after the first of them.
  ASSERT_EQ(put(block(3)).status, Status::kOk);
  pass(800ms);
  strand_a_put_at_followers();
  const Head stranded =
      head_in(cluster.process(holder(2)).peer().replica(range())->tail().back().value)
          .value_or(Head{});
  until_sent(holder(1), "Drop");
  pass(10ms);
  ASSERT_FALSE(cluster.process(holder(2)).peer().replica(range())->tail().empty());
  EXPECT_TRUE(is_readable(cluster, stranded));
  until([&] { return keeps_only_the_key(); });
}

// Or a recovery through that keeper could go back to a view in which the head is current.
TEST_F(KeeperRaces, AKeeperObeysADropOnlyOnceItHasItsSendersView) {
  const Ranks plain = plain_keepers(2);
  const Peer& keeper = cluster.process(plain[0]).peer();
  faults.obstruct(faults.all_but({primary()}), {plain[0]}, 200ms, 200ms);
  faults.obstruct({plain[0]}, {primary()}, 200ms, 200ms);
  departures.close({plain[1]});
  until([&] { return cluster.process(primary()).peer().view().epoch() > keeper.view().epoch(); });
  start(primary(), Op::kErase);
  until_sent(primary(), "Drop");
  pass(5ms);
  ASSERT_LT(keeper.view().epoch(), view().epoch());
  EXPECT_EQ(keeper.keeper().fragments().size(), 1);
  until([&] { return keeper.keeper().fragments().empty(); });
}

TEST_F(KeeperRaces, LeaversStoreNoNewFragmentAndNoPutWaitsForThem) {
  ASSERT_EQ(finish(start(holder(1), Op::kPut, block(3))).status,
            Status::kOk);  // It opens the links.
  const Ranks leavers = plain_keepers(2);
  faults.obstruct({holder(1)}, leavers, 60ms, kForGood);
  faults.obstruct(leavers, {primary()}, 3s, 3s);  // So they are not cleared to go.
  const Instant began = cluster.now();
  const Pending pending = start(holder(1), Op::kPut, block(2));
  departures.leave(leavers, kForGood);
  EXPECT_EQ(finish(pending).status, Status::kOk);
  EXPECT_LT(cluster.now() - began, 50ms);
  const Head written = head();
  ASSERT_EQ(written.rows.size(), 16);
  const auto has_it = [&](Rank rank) {
    const Process& process = cluster.process(rank);
    return process.live() && process.peer().keeper().fragments().contains(written.name);
  };
  EXPECT_FALSE(
      cluster.agenda().run_until([&] { return std::ranges::any_of(leavers, has_it); }, 1s));
  EXPECT_FALSE(have_exited(leavers));
}

}  // namespace
}  // namespace holdfast::sim
