#include <gmock/gmock.h>

#include "troupe.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

using State = Troupe::State;
using Fate = Troupe::Fate;
using testing::ElementsAre;

std::vector<CallId> close_running(Troupe& job) {
  std::vector<CallId> calls;
  for (const Rank rank : job.ranks_where([](Rank) { return true; })) {
    if (job.actor(rank).state != State::kRunning || job.actor(rank).exits_on_outcome) continue;
    job.actor(rank).exits_on_outcome = true;
    calls.push_back(job.call(rank, {.op = Op::kClose, .timeout = 50s}));
  }
  return calls;
}

Duration time_to_succeed(Troupe& job, const std::vector<CallId>& calls) {
  const Duration taken = job.run_until([&] {
    return std::ranges::all_of(calls, [&](CallId id) { return job.outcomes.contains(id); });
  });
  for (const CallId id : calls) EXPECT_EQ(job.outcomes.at(id).status, Status::kOk);
  return taken;
}

Outcome recover(Troupe& job, Rank through, const Recovery& recovery) {
  return job.await(job.call(through, {.op = Op::kRecover, .value = encode_value(recovery)}));
}

TEST(Close, EndsPromptlyInJobsOfEverySize) {
  for (const uint32_t ranks : {1U, 2U, 3U, 4U, 7U, 64U}) {
    Troupe job(ranks, 1, 0, 8);
    EXPECT_LT(time_to_succeed(job, close_running(job)), 150ms) << ranks;
    EXPECT_TRUE(job.log.empty());
  }
}

TEST(Close, WaitsForTheLastRankAndForOneThatIsPaused) {
  Troupe job(16, 2, 4, 8);
  job.run(1s);
  job.set({{9}}, State::kPaused);
  auto calls = close_running(job);
  job.run(20s);
  job.set({{9}}, State::kRunning);
  job.run(15s);
  EXPECT_TRUE(job.outcomes.empty());
  calls.push_back(close_running(job).at(0));
  EXPECT_LT(time_to_succeed(job, calls), 200ms);
}

TEST(Close, GivesUpOnASilentDomainAndNotOnTheSurvivors) {
  for (const auto& [state, limit] :
       {std::pair(State::kKilled, 2s), std::pair(State::kSilent, 34s)}) {
    Troupe job(16, 2, 4, 8);
    job.run(1s);
    job.set(job.domain_of(job.view().council().front().rank), state);
    EXPECT_LT(time_to_succeed(job, close_running(job)), limit);
  }
}

TEST(Close, ReachesEveryoneThoughTheClosingViewIsNotPassedOn) {
  Troupe job(16, 2, 4, 8);
  job.fate = [&](const Letter& letter) {
    return job.view().closing() && letter.is<Decided>() ? Fate::kDrop : Fate::kDeliver;
  };
  EXPECT_LT(time_to_succeed(job, close_running(job)), 1s);
}

TEST(Close, EndsForARankThatWakesAfterTheOthersHaveGone) {
  Troupe job(16, 2, 4, 8);
  job.run(1s);
  job.set({{30}}, State::kPaused);
  auto calls = close_running(job);
  time_to_succeed(job, calls);
  job.set({{30}}, State::kRunning);
  EXPECT_LT(time_to_succeed(job, close_running(job)), 1s);
}

TEST(Close, EndsForARankThatWasCutOffWhileTheOthersLeft) {
  Troupe job(16, 2, 4, 8);
  job.run(1s);
  job.fate = [](const Letter& letter) {
    return letter.to.rank == Rank{30} || letter.from.rank == Rank{30} ? Fate::kDrop
                                                                      : Fate::kDeliver;
  };
  EXPECT_LT(time_to_succeed(job, close_running(job)), 34s);
}

TEST(Close, EndsForTheOnlySurvivorOfASmallJob) {
  for (const uint32_t ranks : {2U, 3U, 8U}) {
    Troupe job(ranks, 1, 0);
    job.run(1s);
    job.set(job.ranks_where([](Rank rank) { return rank != Rank{1}; }), State::kKilled);
    EXPECT_LT(time_to_succeed(job, close_running(job)), 2s);
  }
}

TEST(Close, EndsWithoutACouncilButOnlyOnceEverySurvivorHasFinished) {
  for (const auto& [state, limit] :
       {std::pair(State::kKilled, 3s), std::pair(State::kSilent, 34s)}) {
    Troupe job(6, 2, 3);
    job.run(1s);
    const auto first_domain = [](Member seat) { return seat.rank.value < 6; };
    const bool first_leads = std::ranges::count_if(job.view().council(), first_domain) >= 3;
    job.set(job.domain_of({first_leads ? 0U : 6U}), state);
    Troupe::Actor& last = job.actor({first_leads ? 7U : 1U});
    last.exits_on_outcome = true;
    auto calls = close_running(job);
    job.run(45s);
    EXPECT_TRUE(job.outcomes.empty());
    calls.push_back(job.call(last.context.self.rank, {.op = Op::kClose, .timeout = 50s}));
    EXPECT_LT(time_to_succeed(job, calls), limit);
    EXPECT_EQ(job.view().epoch(), Epoch{0});
  }
}

TEST(Join, WorksForEveryRankOfASmallJob) {
  for (const uint32_t ranks : {2U, 3U, 4U, 5U}) {
    Troupe job(ranks, 1, 0);
    job.run(1s);
    for (uint32_t rank = 0; rank < ranks; ++rank) {
      job.set({{rank}}, rank % 2 == 0 || ranks == 2 ? State::kKilled : State::kSilent);
      job.run(rank * 200ms);
      ASSERT_EQ(job.restart({rank}, {(rank + 1) % ranks}), Status::kOk) << rank << " of " << ranks;
      job.run(2s);
      EXPECT_TRUE(job.all_agree_on({})) << ranks << testing::PrintToString(job.log);
      EXPECT_EQ(job.view().member({rank}).incarnation, Incarnation{1});
    }
  }
}

TEST(Join, KeepsUpWithSeatsThatRestartInQuickSuccession) {
  Troupe job(5, 1, 0);
  job.run(1s);
  for (uint32_t turn = 0; turn < 15; ++turn) {
    job.set({{turn % 5}}, State::kKilled);
    ASSERT_EQ(job.restart({turn % 5}, {(turn + 1) % 5}), Status::kOk) << turn;
  }
}

TEST(Join, CannotSplitAJobOfTwoThatIsOnlyCutInHalf) {
  Troupe job(2, 1, 0);
  job.run(1s);
  job.fate = [](const Letter&) { return Fate::kDrop; };
  EXPECT_EQ(job.restart({0}, {1}), Status::kUnavailable);
  EXPECT_EQ(job.restart({1}, {0}), Status::kUnavailable);
}

TEST(Join, TellsTheProcessThatItReplaced) {
  Troupe job(8, 2, 2);
  job.run(1s);
  Troupe::Actor& old = job.actor({3});
  const CallId closing = job.call({3}, {.op = Op::kClose, .timeout = 50s});
  ASSERT_EQ(job.restart({3}, {8}), Status::kOk);
  EXPECT_EQ(job.await(closing).status, Status::kClosed);
  EXPECT_FALSE(old.context.view->is_current(old.context.self));
}

TEST(Join, ARankReturnsThoughEveryProcessThatItKnewWasReplaced) {
  Troupe job(5, 1, 0);
  job.run(1s);
  job.set({{0}}, State::kSilent);
  job.run(1s);
  for (uint32_t rank = 1; rank < 5; ++rank) {
    job.set({{rank}}, State::kKilled);
    ASSERT_EQ(job.restart({rank}, {rank % 4 + 1}), Status::kOk) << testing::PrintToString(job.log);
    job.run(1s);
  }
  job.set({{0}}, State::kRunning);
  EXPECT_LT(job.run_until([&] { return job.all_agree_on({}); }), 2s);
}

TEST(Join, AProcessThatDecidesItsOwnReplacementPassesThatOn) {
  Troupe job(3, 1, 0);
  job.run(1s);
  const auto seats = job.view().council();
  Troupe::Actor& old = job.actor(seats[0].rank);
  job.set({seats[2].rank}, State::kSilent);
  job.fate = [](const Letter& letter) {
    return letter.envelope.epoch > Epoch{0} ? Fate::kDrop : Fate::kDeliver;
  };
  job.call(seats[1].rank, {.op = Op::kJoin, .value = encode_value(Join{seats[0], {}, 1})});
  job.run(50ms);
  ASSERT_EQ(old.context.view->epoch(), Epoch{1});
  job.fate = nullptr;
  job.run(1s);
  EXPECT_EQ(job.actor(seats[1].rank).context.view->epoch(), Epoch{1});
}

TEST(Join, OnlyOneOfTwoRacingProcessesGetsTheRank) {
  Troupe job(8, 2, 2);
  job.set({{3}}, State::kKilled);
  const auto join = [&](Rank sponsor, uint32_t nonce) {
    return job.call(sponsor, {.op = Op::kJoin, .value = encode_value(Join{{{3}}, {}, nonce})});
  };
  const CallId first = join({8}, 1);
  const CallId second = join({12}, 2);
  EXPECT_THAT((std::set{job.await(first).status, job.await(second).status}),
              ElementsAre(Status::kOk, Status::kConflict));
}

TEST(Recover, ReplacesADeadCouncilAndLowersTheFloor) {
  for (uint32_t survivor = 0; survivor < 4; ++survivor) {
    Troupe job(4, 2, 2);
    job.run(1s);
    const Rank through{survivor * 2 + 1};
    const auto dead = job.ranks_where([&](Rank rank) { return rank.value / 2 != survivor; });
    job.set(dead, State::kSilent);
    job.run(3s);
    ASSERT_EQ(recover(job, through, {dead}).status, Status::kOk);
    job.run(1s);
    EXPECT_TRUE(job.all_agree_on(dead));
    EXPECT_EQ(job.view().floor(), (Floor{1, 1}));
    EXPECT_EQ(job.restart(dead.front(), through), Status::kOk);
  }
}

TEST(Recover, RefusesRanksThatAnswerAndNamesThoseThatItWaitsFor) {
  Troupe job(5, 1, 0);
  job.run(1s);
  job.set({{0}, {1}, {2}}, State::kSilent);
  Outcome outcome = recover(job, {4}, {{{0}, {1}, {2}, {3}}});
  EXPECT_EQ(outcome.status, Status::kConflict);
  EXPECT_THAT(decode_value<std::vector<Rank>>(outcome.value).value(), ElementsAre(Rank{3}));
  outcome = recover(job, {4}, {{{0}, {1}}});
  EXPECT_EQ(outcome.status, Status::kUnknown);
  EXPECT_THAT(decode_value<std::vector<Rank>>(outcome.value).value(), testing::Contains(Rank{2}));
  EXPECT_EQ(recover(job, {4}, {{{9}}}).status, Status::kInvalid);
  EXPECT_EQ(job.view().epoch(), Epoch{0});
}

TEST(Recover, DoesNotTrustAnOldViewAboutWhoIsDead) {
  Troupe job(7, 1, 0);
  job.run(1s);
  job.set({{1}}, State::kKilled);
  job.run(1s);
  job.fate = [](const Letter& letter) {
    return letter.to.rank == Rank{0} || letter.from.rank == Rank{0} ? Fate::kDrop : Fate::kDeliver;
  };
  ASSERT_EQ(job.restart({1}, {2}), Status::kOk);
  const auto dead = job.ranks_where([](Rank rank) { return rank.value >= 2; });
  job.set(dead, State::kKilled);
  EXPECT_EQ(recover(job, {0}, {dead}).status, Status::kUnknown);
}

// The troupe itself fails the test if two views ever share an epoch.
TEST(Recover, BuildsOnAViewThatOnlyOneSurvivorHeardOf) {
  Troupe job(12, 1, 0);
  job.run(1s);
  const auto seats = job.view().council();
  const auto seated = [&](Rank rank) { return std::ranges::count(seats, rank, &Member::rank) > 0; };
  const auto others = job.ranks_where([&](Rank rank) { return !seated(rank); });
  job.fate = [&](const Letter& letter) {
    const bool news = letter.envelope.epoch > Epoch{0};
    return news && letter.to.rank != others[0] && !seated(letter.to.rank) ? Fate::kDrop
                                                                          : Fate::kDeliver;
  };
  job.call(seats.front().rank, {.op = Op::kClose, .timeout = 1s});
  job.run_until([&] { return job.actor(others[0]).context.view->epoch() == Epoch{1}; });
  job.set(job.ranks_where(seated), State::kSilent);
  job.fate = [&](const Letter& letter) {
    const bool recovering = job.count("recovery_without_council") > 0;
    return letter.envelope.epoch > Epoch{0} && !recovering ? Fate::kDrop : Fate::kDeliver;
  };
  EXPECT_EQ(recover(job, others[1], {job.ranks_where(seated)}).status, Status::kOk);
  EXPECT_TRUE(job.view().state(seats.front().rank).finished);
}

}  // namespace
}  // namespace holdfast::core
