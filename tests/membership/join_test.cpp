#include <gmock/gmock.h>

#include "joins.h"
#include "troupe.h"

namespace holdfast::core {
namespace {

using testing::ElementsAre;

// A troupe has no data and so no repair.
void fill_every_list(Troupe& job) {
  Members everyone;
  for (const Rank rank : job.ranks_where([](Rank) { return true; })) {
    everyone.push_back(job.view().member(rank));
  }
  for (const Member who : everyone) {
    const RangeId range{who.rank.value};
    job.actor(who.rank).membership.promote({range, job.view().range(range).generation, everyone});
  }
  job.run(1s);
}

TEST(Join, WorksForEveryRankOfASmallJob) {
  for (const uint32_t ranks : {2U, 3U, 4U, 5U}) {
    WarmTroupe job(ranks, 1, 0);
    for (uint32_t rank = 0; rank < ranks; ++rank) {
      job.set({{rank}}, rank % 2 == 0 || ranks == 2 ? State::kKilled : State::kSilent);
      job.run(rank * 200ms);
      ASSERT_EQ(job.restart({rank}, {(rank + 1) % ranks}), Status::kOk) << rank << " of " << ranks;
      job.run(1s);
      fill_every_list(job);
      EXPECT_TRUE(job.all_agree_on({})) << ranks << testing::PrintToString(job.log);
      EXPECT_EQ(job.view().member({rank}).incarnation, Incarnation{1});
    }
  }
}

TEST(Join, KeepsUpWithSeatsThatRestartInQuickSuccession) {
  WarmTroupe job(5, 1, 0);
  for (uint32_t turn = 0; turn < 15; ++turn) {
    job.set({{turn % 5}}, State::kKilled);
    ASSERT_EQ(job.restart({turn % 5}, {(turn + 1) % 5}), Status::kOk) << turn;
  }
}

TEST(Join, CannotSplitAJobOfTwoThatIsOnlyCutInHalf) {
  WarmTroupe job(2, 1, 0);
  job.drop([](const Letter&) { return true; });
  EXPECT_EQ(job.await(job.ask({1}, claim_on(job.view(), {{0}}, 1))).status, Status::kConflict);
  EXPECT_EQ(job.await(job.ask({0}, claim_on(job.view(), {{1}}, 2))).status, Status::kConflict);
  EXPECT_EQ(job.view().epoch(), Epoch{0});
}

TEST(Join, TellsTheProcessThatItReplaced) {
  WarmTroupe job(8, 2, 2);
  Troupe::Actor& old = job.actor({3});
  const CallId closing = job.call({3}, {.op = Op::kClose, .timeout = 50s});
  job.run(1ms);
  job.set({{3}}, State::kSilent);
  ASSERT_EQ(job.restart({3}, {8}), Status::kOk);
  old.state = State::kRunning;
  EXPECT_EQ(job.await(closing).status, Status::kClosed);
  EXPECT_FALSE(old.context.view->is_current(old.context.self));
}

TEST(Join, ARankReturnsThoughEveryProcessThatItKnewWasReplaced) {
  WarmTroupe job(5, 1, 0);
  job.set({{0}}, State::kSilent);
  job.run(1s);
  for (uint32_t rank = 1; rank < 5; ++rank) {
    job.set({{rank}}, State::kKilled);
    ASSERT_EQ(job.restart({rank}, {rank % 4 + 1}), Status::kOk) << testing::PrintToString(job.log);
    job.run(1s);
  }
  job.set({{0}}, State::kRunning);
  EXPECT_LT(job.settle({}), 2s);
}

TEST(Join, AProcessThatDecidesItsOwnReplacementPassesThatOn) {
  WarmTroupe job(3, 1, 0);
  const auto seats = job.view().council();
  Troupe::Actor& old = job.actor(seats[0].rank);
  job.set({seats[2].rank}, State::kSilent);
  // The old process is taken for dead, and its own word to the contrary gets nowhere.
  Join claim = claim_on(job.view(), seats[0], 1);
  claim.exited = true;
  job.drop([](const Letter& letter) {
    return letter.envelope.epoch > Epoch{1} || letter.is<Petition>();
  });
  job.ask(seats[0].rank, claim);
  job.run_until([&] { return old.context.view->epoch() == Epoch{1}; });
  old.membership.on_message(seats[1], {1},
                            Petition{seats[0].rank, 0, {1}, {.joins = {confirmed(claim)}}});
  job.run(50ms);
  ASSERT_EQ(old.context.view->epoch(), Epoch{2});
  ASSERT_TRUE(old.context.replaced());
  job.fate = nullptr;
  job.run(1s);
  EXPECT_EQ(job.actor(seats[1].rank).context.view->epoch(), Epoch{2});
}

TEST(Join, OnlyOneOfTwoRacingProcessesGetsTheRank) {
  Troupe job(8, 2, 2);
  job.set({{3}}, State::kKilled);
  job.settle({{3}});
  const Join one = claim_on(job.view(), {{3}}, 1);
  const Join other = claim_on(job.view(), {{3}}, 2);
  ASSERT_EQ(job.await(job.ask({8}, one)).status, Status::kOk);
  ASSERT_EQ(job.await(job.ask({12}, other)).status, Status::kOk);
  const CallId first = job.ask({8}, confirmed(one));
  const CallId second = job.ask({12}, confirmed(other));
  EXPECT_THAT((std::set{job.await(first).status, job.await(second).status}),
              ElementsAre(Status::kOk, Status::kConflict));
}

TEST(Join, AClaimThatOutlivesItsProcessReplacesNobody) {
  WarmTroupe job(9, 1, 0);
  job.set({{8}}, State::kPaused);
  job.run(1s);
  const auto seats = job.ranks_where([](Rank rank) { return rank.value > 0 && rank.value < 8; });
  job.set(seats, State::kPaused);
  EXPECT_EQ(job.await(job.ask({0}, claim_on(job.view(), {{8}}, 1))).status, Status::kUnavailable);
  job.set(seats, State::kRunning);
  job.run(2s);
  ASSERT_EQ(job.view().state({8}).claimant, 1U);
  job.set({{8}}, State::kRunning);
  job.run(2s);
  EXPECT_TRUE(job.view().is_up(Member{{8}}));
}

TEST(Join, IsForcedOnlyOnTheOldKernelsWord) {
  WarmTroupe job(2, 1, 0);
  job.set({{0}}, State::kKilled);
  Join join = claim_on(job.view(), {{0}}, 1);
  join.address.ip = job.view().state({0}).address.ip;
  EXPECT_EQ(job.await(job.ask({1}, join)).status, Status::kConflict);
  join.exited = true;
  EXPECT_EQ(job.await(job.ask({1}, join)).status, Status::kOk);
}

// In the era that the recovery begins, the join's incarnation is no longer the next.
TEST(Join, ThatANewEraHasOutdatedIsNotDecidedForEver) {
  WarmTroupe job(4, 1, 0);
  const std::vector<Member> seats(job.view().council().begin(), job.view().council().begin() + 2);
  const auto others =
      job.ranks_where([&](Rank rank) { return rank != seats[0].rank && rank != seats[1].rank; });
  job.set(others, State::kPaused);
  job.run(40s);
  ASSERT_EQ(job.view().council(), seats);
  job.drop([](const Letter& letter) { return letter.is<Petition>(); });  // They stay suspended.
  job.set(others, State::kRunning);
  job.run(2s);
  job.set({seats[0].rank, seats[1].rank}, State::kKilled);
  Join join = claim_on(job.view(), seats[0], 1);
  join.exited = true;
  const CallId forced = job.ask(others[0], join);
  ASSERT_EQ(recover(job, others[1], {{seats[0].rank, seats[1].rank}, false, true}).status,
            Status::kOk);
  const Epoch recovered = job.view().epoch();
  ASSERT_EQ(recovered.era.count, 1);
  EXPECT_EQ(job.await(forced).status, Status::kConflict);
  job.run(2s);
  EXPECT_LE(job.view().epoch().value, recovered.value + 1);
}

TEST(Join, DoesNotReplaceOneSeatOfTwoThatIsBehindAFirewall) {
  WarmTroupe job(2, 1, 0);
  job.reject([](const Letter&) { return true; });
  EXPECT_EQ(job.await(job.ask({1}, claim_on(job.view(), {{0}}, 1))).status, Status::kConflict);
  job.fate = nullptr;
  job.run(5s);
  EXPECT_TRUE(job.view().is_up(Member{{0}}));
}

TEST(Join, OfOneSeatOfTwoOnAnotherMachineFollowsRecover) {
  WarmTroupe job(2, 1, 0);
  job.one_machine = false;
  job.set({{0}}, State::kKilled);
  EXPECT_EQ(job.restart({0}, {1}), Status::kConflict);
  ASSERT_EQ(recover(job, {1}, {{{0}}}).status, Status::kOk);
  EXPECT_EQ(job.restart({0}, {1}), Status::kOk);
}

}  // namespace
}  // namespace holdfast::core
