#include <gmock/gmock.h>

#include "joins.h"
#include "troupe.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

using testing::ElementsAre;

std::vector<CallId> close_running(Troupe& job, Duration timeout = 50s) {
  std::vector<CallId> calls;
  for (const Rank rank : job.ranks_where([](Rank) { return true; })) {
    if (job.actor(rank).state != State::kRunning || job.actor(rank).exits_on_outcome) continue;
    job.actor(rank).exits_on_outcome = true;
    calls.push_back(job.call(rank, {.op = Op::kClose, .timeout = timeout}));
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
  WarmTroupe job(16, 2, 4, 8);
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
    WarmTroupe job(16, 2, 4, 8);
    job.set(job.domain_of(job.view().council().front().rank), state);
    EXPECT_LT(time_to_succeed(job, close_running(job)), limit);
  }
}

TEST(Close, ReachesEveryoneThoughTheClosingViewIsNotPassedOn) {
  Troupe job(16, 2, 4, 8);
  job.drop([&](const Letter& letter) { return job.view().closing() && letter.is<Decided>(); });
  EXPECT_LT(time_to_succeed(job, close_running(job)), 1s);
}

TEST(Close, EndsForARankThatWakesAfterTheOthersHaveGone) {
  WarmTroupe job(16, 2, 4, 8);
  job.set({{30}}, State::kPaused);
  auto calls = close_running(job);
  time_to_succeed(job, calls);
  job.set({{30}}, State::kRunning);
  EXPECT_LT(time_to_succeed(job, close_running(job)), 1s);
}

TEST(Close, EndsForARankThatWasCutOffWhileTheOthersLeft) {
  Troupe job(16, 2, 4, 8);
  job.directory_reachable = true;
  job.run(1s);
  job.cut_off({30});
  EXPECT_LT(time_to_succeed(job, close_running(job)), 34s);
}

// The cut-off cannot tell this from the loss of all the others, and may hold their last copies.
TEST(Close, WaitsThroughACutOfAnyLength) {
  for (const bool each_alone : {false, true}) {
    Troupe job(9, 1, 0);
    job.directory_reachable = true;
    job.run(1s);
    const auto early = [](Rank rank) { return rank.value < 4; };
    job.drop([&](const Letter& letter) {
      const bool from = early(letter.from.rank);
      const bool to = early(letter.to.rank);
      return each_alone ? from || to : from != to;
    });
    std::vector<CallId> calls;
    for (const Rank rank : job.ranks_where(early)) {
      job.actor(rank).exits_on_outcome = true;
      calls.push_back(job.call(rank, {.op = Op::kClose, .timeout = 1h}));
    }
    job.run(2min);
    job.fate = nullptr;
    job.run(5s);
    EXPECT_TRUE(job.outcomes.empty());
    std::ranges::copy(close_running(job), std::back_inserter(calls));
    EXPECT_LT(time_to_succeed(job, calls), 1s);
  }
}

// Closes all ranks but one, which is returned.
Rank close_all_but_a_worker(Troupe& job, std::vector<CallId>& calls) {
  const Rank worker =
      job.ranks_where([&](Rank rank) { return !job.view().is_seated(job.view().member(rank)); })
          .at(0);
  job.actor(worker).exits_on_outcome = true;
  calls = close_running(job, 1h);
  job.actor(worker).exits_on_outcome = false;
  job.run(1s);
  return worker;
}

void expect_open_until_the_worker_closes(Troupe& job, std::vector<CallId> calls) {
  job.run(10s);
  EXPECT_TRUE(job.outcomes.empty());
  std::ranges::copy(close_running(job), std::back_inserter(calls));
  EXPECT_LT(time_to_succeed(job, calls), 2s);
}

TEST(Close, CountsNoSilenceWhileTheJobIsFrozenOrTheNetworkIsOut) {
  for (const bool frozen : {true, false}) {
    WarmTroupe job(12, 1, 0);
    std::vector<CallId> calls;
    const Rank worker = close_all_but_a_worker(job, calls);
    const auto others = job.ranks_where([&](Rank rank) { return rank != worker; });
    job.set({worker}, State::kPaused);
    job.run(1s);
    frozen ? job.set(others, State::kPaused) : job.drop([](const Letter&) { return true; });
    job.run(1min);
    job.set(others, State::kRunning);
    job.fate = nullptr;
    job.run(20s);
    job.set({worker}, State::kRunning);
    expect_open_until_the_worker_closes(job, calls);
  }
}

TEST(Close, TakesNoRefusalForADeath) {
  for (const bool only_the_worker : {true, false}) {
    WarmTroupe job(12, 1, 0);
    std::vector<CallId> calls;
    const Rank worker = close_all_but_a_worker(job, calls);
    job.reject([&](const Letter& letter) {
      return !only_the_worker || letter.from.rank == worker || letter.to.rank == worker;
    });
    job.run(only_the_worker ? 25s : 2min);
    EXPECT_EQ(job.view().is_dead(job.view().member(worker)), only_the_worker);
    job.fate = nullptr;
    expect_open_until_the_worker_closes(job, calls);
  }
}

TEST(Close, WaitsForASuspendedRankThatStillAnswers) {
  WarmTroupe job(12, 1, 0);
  std::vector<CallId> calls;
  const Rank worker = close_all_but_a_worker(job, calls);
  job.cut_off(worker);
  job.run(2s);
  job.drop(
      [&](const Letter& letter) { return letter.from.rank == worker && letter.is<Petition>(); });
  job.run(1min);
  EXPECT_FALSE(job.view().is_up(worker));
  job.fate = nullptr;
  expect_open_until_the_worker_closes(job, calls);
}

TEST(Close, GivesUpOnARankThatDiedOnAnotherMachineAndNamesIt) {
  WarmTroupe job(12, 1, 0);
  job.one_machine = false;
  job.set({{7}}, State::kKilled);
  EXPECT_LT(time_to_succeed(job, close_running(job)), 34s);
  EXPECT_THAT(job.log, testing::Contains(testing::ContainsRegex("closed without node .*7")));
}

// Their ring neighbours have gone, so only the record can tell them.
TEST(Close, RanksThatWereLeftBehindTogetherLearnIt) {
  WarmTroupe job(16, 2, 4, 8);
  job.directory_reachable = true;
  const std::vector<Rank> behind = job.domain_of({0});
  job.set(behind, State::kSilent);
  time_to_succeed(job, close_running(job));
  job.set(behind, State::kRunning);
  const auto all_know = [&] {
    return std::ranges::all_of(behind, [&](Rank rank) { return job.actor(rank).context.closed(); });
  };
  EXPECT_LT(job.run_until(all_know), 4s);
}

TEST(Close, MakesNoRankHearFromAllWithOrWithoutACouncil) {
  for (const bool council_dies : {false, true}) {
    WarmTroupe job(64, 8, 8, 32);
    if (council_dies) {
      job.set(job.ranks_where([&](Rank rank) { return job.view().is_seated({rank}); }),
              State::kKilled);
    }
    std::map<Rank, std::set<Rank>> heard_from;
    job.drop([&](const Letter& letter) {
      if (job.actor(letter.to.rank).state == State::kRunning) {
        heard_from[letter.to.rank].insert(letter.from.rank);
      }
      return false;
    });
    job.actor({300}).exits_on_outcome = true;
    auto calls = close_running(job);
    job.run(3s);
    calls.push_back(job.call({300}, {.op = Op::kClose, .timeout = 50s}));
    EXPECT_LT(time_to_succeed(job, calls), 3s);
    for (const auto& [rank, senders] : heard_from) EXPECT_LT(senders.size(), 128U) << rank.value;
    EXPECT_EQ(job.count("closed_without_council") > 0, council_dies);
  }
}

TEST(Close, EndsInALargeJobForARankThatFindsEveryPortClosed) {
  WarmTroupe job(100, 2, 25, 8);
  job.set(job.ranks_where([](Rank rank) { return rank != Rank{1}; }), State::kKilled);
  EXPECT_LT(time_to_succeed(job, close_running(job)), 7s);
}

TEST(Close, EndsInALargeJobForADomainThatWasCutOffWhileTheOthersLeft) {
  for (const bool directory : {false, true}) {
    Troupe job(100, 2, 10, 8);
    job.directory_reachable = directory;
    job.run(1s);
    const auto cut_off = [](Member who) { return who.rank.value < 20; };
    job.drop([&](const Letter& letter) { return cut_off(letter.from) != cut_off(letter.to); });
    const auto calls = close_running(job, 5min);
    job.run(40s);
    if (!directory) job.fate = nullptr;
    EXPECT_LT(time_to_succeed(job, calls), 60s);
  }
}

TEST(Close, EndsForTheOnlySurvivorOfASmallJob) {
  for (const uint32_t ranks : {2U, 3U, 8U}) {
    WarmTroupe job(ranks, 1, 0);
    job.set(job.ranks_where([](Rank rank) { return rank != Rank{1}; }), State::kKilled);
    EXPECT_LT(time_to_succeed(job, close_running(job)), 2s);
  }
}

// Two domains, of which the one with the council's majority fails. Returns its ranks.
std::vector<Rank> lose_the_council(Troupe& job, State state) {
  job.run(1s);
  const auto first_domain = [](Member seat) { return seat.rank.value < 6; };
  const bool first_leads = std::ranges::count_if(job.view().council(), first_domain) >= 3;
  const std::vector<Rank> lost = job.domain_of({first_leads ? 0U : 6U});
  job.set(lost, state);
  return lost;
}

TEST(Close, EndsWithoutACouncilButOnlyOnceEverySurvivorHasFinished) {
  Troupe job(6, 2, 3);
  Troupe::Actor& last = job.actor({(lose_the_council(job, State::kKilled)[1].value + 6) % 12});
  last.exits_on_outcome = true;
  auto calls = close_running(job);
  job.run(45s);
  EXPECT_TRUE(job.outcomes.empty());
  calls.push_back(job.call(last.context.self.rank, {.op = Op::kClose, .timeout = 50s}));
  EXPECT_LT(time_to_succeed(job, calls), 3s);
  EXPECT_EQ(job.view().epoch(), Epoch{0});
}

TEST(Close, WaitsForTheUsersWordIfTheCouncilIsOnlySilent) {
  Troupe job(6, 2, 3);
  const std::vector<Rank> lost = lose_the_council(job, State::kSilent);
  const auto calls = close_running(job);
  job.run(45s);
  EXPECT_TRUE(job.outcomes.empty());
  const Rank survivor{(lost[1].value + 6) % 12};
  job.actor(survivor).exits_on_outcome = false;
  EXPECT_EQ(recover(job, survivor, {lost}).status, Status::kOk);
  EXPECT_LT(time_to_succeed(job, calls), 3s);
}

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
  for (const bool gone : {false, true}) {
    const Status refusal = gone ? Status::kUnavailable : Status::kConflict;
    EXPECT_EQ(job.await(job.ask({1}, claim_on(job.view(), {{0}}, 1, gone))).status, refusal);
    EXPECT_EQ(job.await(job.ask({0}, claim_on(job.view(), {{1}}, 2, gone))).status, refusal);
  }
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
  const Join claim = claim_on(job.view(), seats[0], 1);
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
  EXPECT_EQ(job.await(job.ask({0}, claim_on(job.view(), {{8}}, 1, false))).status,
            Status::kUnavailable);
  job.set(seats, State::kRunning);
  job.run(2s);
  ASSERT_EQ(job.view().state({8}).claimant, 1U);
  job.set({{8}}, State::kRunning);
  job.run(2s);
  EXPECT_TRUE(job.view().is_up(Member{{8}}));
}

TEST(Recover, NeedsTheFlagIfTheDeadCouldHaveRunTheJobWithARestart) {
  const std::vector<Rank> dead{{0}, {1}};
  for (const auto& [restart, status] : {std::pair(Restart{{{2}, {1}}, false}, Status::kCancelled),
                                        std::pair(Restart{{{0}, {1}}, true}, Status::kCancelled),
                                        std::pair(Restart{{{0}, {1}}, false}, Status::kOk)}) {
    WarmTroupe job(3, 1, 0);
    job.set(dead, State::kSilent);
    EXPECT_EQ(recover(job, {2}, {.dead = dead, .restarts = {restart}}).status, status);
    EXPECT_EQ(recover(job, {2}, {dead, false, true, {restart}}).status, Status::kOk);
  }
}

// The dead seat could have forced a join, and run the job with the new process.
TEST(Recover, TakesOneDeadSeatOfTwoForAMajority) {
  for (const bool restarts_on_record : {true, false}) {
    WarmTroupe job(2, 1, 0);
    job.actor({1}).context.settings.restarts_on_record = restarts_on_record;
    job.set({{0}}, State::kSilent);
    Recovery recovery{.dead = {{0}}};
    if (restarts_on_record) recovery.restarts = {{{{1}, {1}}, true}};
    EXPECT_EQ(recover(job, {1}, recovery).status, Status::kCancelled);
    recovery.accept_old_values = true;
    EXPECT_EQ(recover(job, {1}, recovery).status, Status::kOk);
    EXPECT_EQ(job.view().epoch().era.count, 1U);
  }
}

TEST(Join, WithNoRecordOfRestartsIsForcedOnlyFromTheOldHost) {
  WarmTroupe job(2, 1, 0);
  job.actor({1}).context.settings.restarts_on_record = false;
  job.set({{0}}, State::kKilled);
  Join join = claim_on(job.view(), {{0}}, 1);
  join.address.ip = job.view().state({0}).address.ip;
  Join elsewhere = join;
  ++elsewhere.address.ip.back();
  EXPECT_EQ(job.await(job.ask({1}, elsewhere)).status, Status::kUnavailable);
  EXPECT_EQ(job.await(job.ask({1}, join)).status, Status::kOk);
}

TEST(Recover, NeedsNoWordOnRanksThatAreKnownDead) {
  WarmTroupe job(9, 1, 0);
  job.set({{7}}, State::kKilled);
  job.set({{8}}, State::kSilent);
  job.run(1s);
  ASSERT_EQ(recover(job, {0}, {{{8}}}).status, Status::kOk);
  job.run(1s);
  const std::vector<Rank> lost{{2}, {3}, {4}, {5}, {6}};
  job.set(lost, State::kSilent);
  EXPECT_EQ(recover(job, {0}, {lost, false, true}).status, Status::kOk);
}

// The known dead may have come back unseen, so they count towards what the dead could have done.
TEST(Recover, CountsTheKnownDeadWhenItAsksForItsFlag) {
  WarmTroupe job(4, 1, 0);
  job.set({{3}}, State::kKilled);
  job.run(2s);
  job.set({{1}, {2}}, State::kSilent);
  EXPECT_EQ(recover(job, {0}, {{{1}, {2}}}).status, Status::kCancelled);
}

// Only the restarted rank knows of its restart, and it is paused while the others recover.
TEST(Recover, StrandsAProcessThatOnlyTheDeadHadAdmitted) {
  WarmTroupe job(7, 1, 0);
  job.cut_off({0});
  job.set({{1}}, State::kKilled);
  ASSERT_EQ(job.restart({1}, {2}), Status::kOk);
  Troupe::Actor& stranger = job.actor({1});
  stranger.state = State::kPaused;
  const auto dead = job.ranks_where([](Rank rank) { return rank.value >= 1; });
  job.set({dead.begin() + 1, dead.end()}, State::kSilent);
  job.run(1s);
  job.fate = nullptr;
  ASSERT_EQ(recover(job, {0}, {dead, false, true}).status, Status::kOk);
  stranger.state = State::kRunning;
  EXPECT_LT(job.run_until([&] { return stranger.context.replaced(); }), 60s);
  EXPECT_TRUE(job.all_agree_on(dead));
  ASSERT_EQ(job.restart({1}, {0}), Status::kOk);
  EXPECT_GT(job.view().member({1}), stranger.context.self);
}

TEST(Recover, ReplacesADeadCouncilAndLowersTheFloor) {
  for (uint32_t survivor = 0; survivor < 4; ++survivor) {
    WarmTroupe job(4, 2, 2);
    const Rank through{survivor * 2 + 1};
    const auto dead = job.ranks_where([&](Rank rank) { return rank.value / 2 != survivor; });
    job.set(dead, State::kSilent);
    job.run(3s);
    ASSERT_EQ(recover(job, through, {dead, false, true}).status, Status::kOk);
    job.run(1s);
    EXPECT_TRUE(job.all_agree_on(dead));
    EXPECT_EQ(job.view().floor(), (Floor{1, 1}));
    EXPECT_EQ(job.restart(dead.front(), through), Status::kOk);
  }
}

TEST(Recover, RefusesRanksThatAnswerAndNamesThoseThatItWaitsFor) {
  WarmTroupe job(5, 1, 0);
  job.set({{0}, {1}, {2}}, State::kSilent);
  Outcome outcome = recover(job, {4}, {{{0}, {1}, {2}, {3}}, false, true});
  EXPECT_EQ(outcome.status, Status::kConflict);
  EXPECT_THAT(decode_value<std::vector<Rank>>(outcome.value).value(), ElementsAre(Rank{3}));
  outcome = recover(job, {4}, {{{0}, {1}}});
  EXPECT_EQ(outcome.status, Status::kUnknown);
  EXPECT_THAT(decode_value<std::vector<Rank>>(outcome.value).value(), testing::Contains(Rank{2}));
  EXPECT_EQ(recover(job, {4}, {{{9}}}).status, Status::kInvalid);
  EXPECT_EQ(job.view().epoch(), Epoch{0});
}

TEST(Recover, DoesNotTrustAnOldViewAboutWhoIsDead) {
  WarmTroupe job(7, 1, 0);
  job.set({{1}}, State::kKilled);
  job.run(1s);
  job.cut_off({0});
  ASSERT_EQ(job.restart({1}, {2}), Status::kOk);
  const auto dead = job.ranks_where([](Rank rank) { return rank.value >= 2; });
  job.set(dead, State::kKilled);
  EXPECT_EQ(recover(job, {0}, {dead, false, true, {{{{1}, {1}}}}}).status, Status::kUnknown);
}

TEST(Recover, FetchesTheViewOfARestartThatStillRuns) {
  WarmTroupe job(7, 1, 0);
  job.cut_off({0});
  job.set({{1}}, State::kKilled);
  job.run(1s);
  ASSERT_EQ(job.restart({1}, {2}), Status::kOk);
  const Restart restart{job.view().member({1}), false, {}, job.view().state({1}).address};
  const auto dead = job.ranks_where([](Rank rank) { return rank.value >= 2; });
  job.set(dead, State::kSilent);
  // The restart does not find the survivor by itself.
  job.drop(
      [&](const Letter& letter) { return letter.from.rank == Rank{1} && letter.is<Heartbeat>(); });
  const auto all = job.ranks_where([](Rank rank) { return rank.value >= 1; });
  const Outcome outcome = recover(job, {0}, {all, false, true, {restart}});
  EXPECT_EQ(outcome.status, Status::kConflict);
  EXPECT_EQ(recover(job, {0}, {dead, false, true, {restart}}).status, Status::kOk);
  EXPECT_TRUE(job.view().is_up(restart.member));
}

// What the first attempt had accepted must come back through the canvassers.
// Rank 0 and the old process of rank 1 miss a restart of rank 1, whose other witnesses then die.
// The two could recover by themselves, and would strand the new process.
TEST(Recover, WaitsForALaterViewThatItHasHeardOf) {
  WarmTroupe job(7, 1, 0);
  const auto is_behind = [](Member who) { return who == Member{{0}} || who == Member{{1}}; };
  job.drop([&](const Letter& letter) { return is_behind(letter.from) != is_behind(letter.to); });
  job.settle({{0}, {1}});
  ASSERT_EQ(job.restart({1}, {2}), Status::kOk);
  const Member restarted = job.view().member({1});
  const auto dead = job.ranks_where([](Rank rank) { return rank.value >= 2; });
  job.set(dead, State::kSilent);

  // The new process shows its view at once, but the view itself comes only after all the probes.
  job.hold([](const Letter& letter) { return letter.is<ViewUpdate>(); });
  const CallId id =
      job.call({0}, {.op = Op::kRecover, .value = encode_value(Recovery{dead, false, true})});
  job.actor({0}).inbox.push_back(
      {restarted, {{0}}, {job.view().epoch(), MembershipMessage(Heartbeat{})}});
  job.run(1s);
  EXPECT_FALSE(job.outcomes.contains(id));
  job.fate = nullptr;
  job.release_held();
  EXPECT_EQ(job.await(id).status, Status::kOk);
  job.run(3s);
  EXPECT_TRUE(job.view().is_up(restarted));
  EXPECT_FALSE(job.actor({1}).context.replaced());
}

TEST(Recover, OfALargeJobGoesThroughAFewCanvassers) {
  WarmTroupe job(150, 4, 10);
  std::vector<Rank> seats;
  for (const Member seat : job.view().council()) seats.push_back(seat.rank);
  const auto others =
      job.ranks_where([&](Rank rank) { return std::ranges::count(seats, rank) == 0; });
  const Rank first = others[0];
  const Rank second = others[1];
  const Rank silent = others[2];
  job.set(seats, State::kSilent);
  std::set<Rank> asked;
  job.drop([&](const Letter& letter) {
    const bool is_ballot = letter.is<Prepare>() || letter.is<Accept>() || letter.is<Canvass>();
    if (is_ballot && letter.from.rank == first) asked.insert(letter.to.rank);
    return letter.is<Accepted>() && letter.from.rank == silent;
  });
  const Outcome outcome = recover(job, first, {seats, false, true});
  ASSERT_EQ(outcome.status, Status::kUnknown);
  EXPECT_THAT(decode_value<std::vector<Rank>>(outcome.value).value(), ElementsAre(silent));
  EXPECT_LT(asked.size(), 32U);

  job.fate = nullptr;
  EXPECT_EQ(recover(job, second, {seats, false, true}).status, Status::kOk);
  EXPECT_EQ(job.view().last_changes(1).front().author.rank, first);
}

// The troupe itself fails the test if two views ever share an epoch.
TEST(Recover, BuildsOnAViewThatOnlyOneSurvivorHeardOf) {
  WarmTroupe job(12, 1, 0);
  const auto seats = job.view().council();
  const auto seated = [&](Rank rank) { return std::ranges::count(seats, rank, &Member::rank) > 0; };
  const auto others = job.ranks_where([&](Rank rank) { return !seated(rank); });
  job.drop([&](const Letter& letter) {
    const bool news = letter.envelope.epoch > Epoch{0};
    return news && letter.to.rank != others[0] && !seated(letter.to.rank);
  });
  job.call(seats.front().rank, {.op = Op::kClose, .timeout = 1s});
  job.run_until([&] { return job.actor(others[0]).context.view->epoch() == Epoch{1}; });
  job.set(job.ranks_where(seated), State::kSilent);
  job.drop([&](const Letter& letter) {
    const bool recovering = job.count("recovery_without_council") > 0;
    return letter.envelope.epoch > Epoch{0} && !recovering;
  });
  EXPECT_EQ(recover(job, others[1], {job.ranks_where(seated), false, true}).status, Status::kOk);
  EXPECT_TRUE(job.view().state(seats.front().rank).finished);
}

}  // namespace
}  // namespace holdfast::core
