#include <gmock/gmock.h>

#include "joins.h"
#include "troupe.h"

namespace holdfast::core {
namespace {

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

// Otherwise the floor would count on it for good, and later leavers would wait for it.
TEST(Close, ALeaverThatIsTakenForDeadStaysUntilItsDepartureIsConfirmed) {
  WarmTroupe job(12, 1, 4);
  const Rank leaver =
      job.ranks_where([&](Rank rank) { return !job.view().is_seated(job.view().member(rank)); })[0];
  job.reject(
      [&](const Letter& letter) { return letter.from.rank == leaver || letter.to.rank == leaver; });
  job.run(5s);
  ASSERT_TRUE(job.view().is_dead(job.view().member(leaver)));
  const CallId leave = job.call(leaver, {.op = Op::kLeave});
  // Its probes get no answer, so it cannot return.
  job.drop(
      [&](const Letter& letter) { return letter.to.rank == leaver && letter.is<ProbeAnswer>(); });
  job.run_until([&] { return job.outcomes.contains(leave); });
  EXPECT_EQ(job.outcomes.at(leave).status, Status::kOk);
  EXPECT_EQ(job.actor(leaver).context.view->state(leaver).departure, Departure::kConfirmed);
}

TEST(Close, EndsPromptlyInJobsOfEverySize) {
  for (const uint32_t ranks : {1U, 2U, 3U, 4U, 7U, 64U}) {
    Troupe job(ranks, 1, 0, 8);
    EXPECT_LT(time_to_succeed(job, close_running(job)), 150ms) << ranks;
    EXPECT_TRUE(job.log.empty());
  }
}

// The council shrinks at 30 s, while a round of calls to its old seats is under way.
TEST(Close, WaitsOnlyOnceForTwoSilentSeatsOfFive) {
  for (uint32_t first = 0; first < 5; ++first) {
    for (uint32_t second = 0; second < 5; ++second) {
      if (first == second) continue;
      WarmTroupe job(5, 1, 1);
      for (const uint32_t rank : {first, second}) {
        job.set({{rank}}, State::kSilent);
        job.run(1500ms);
      }
      EXPECT_LT(time_to_succeed(job, close_running(job)), 34s) << first << ", " << second;
    }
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

TEST(Close, DoesNotWaitForARankWhoseNodeSaysThatItHasExited) {
  for (const bool dies_first : {true, false}) {
    WarmTroupe job(12, 2, 0);
    job.one_machine = false;
    const Rank victim{14};
    if (dies_first) job.set({victim}, State::kKilled);
    job.actor(victim).exits_on_outcome = true;
    job.run(1s);
    EXPECT_EQ(job.count("exit_reported"), 0U) << "nothing waits for it yet";
    const auto calls = close_running(job);
    job.run(dies_first ? 0s : 1s);
    job.set({victim}, State::kKilled);
    EXPECT_LT(time_to_succeed(job, calls), 2s);
  }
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

// The first rank of the ring knows only of a process that has exited, and passes the roll over it.
TEST(Close, ARollFromAnOlderViewDoesNotEndTheJobUnderARestartedRank) {
  WarmTroupe job(7, 1, 1);
  std::vector<Rank> ring = job.ranks_where([](Rank) { return true; });
  std::ranges::sort(ring, {}, [&](Rank rank) { return job.view().ring().position(rank); });
  const Rank behind = ring.front();
  const Rank worker = ring[3];
  const Rank last = ring.back();
  job.drop([&](const Letter& letter) { return letter.to.rank == behind; });
  job.set({worker}, State::kKilled);
  job.run(2s);
  ASSERT_EQ(job.restart(worker, last), Status::kOk);
  job.run(2s);
  job.set({ring[1], ring[2], ring[4], ring[5]}, State::kKilled);
  for (const Rank rank : {behind, last}) job.call(rank, {.op = Op::kClose, .timeout = 50s});
  job.run(10s);
  ASSERT_GT(job.count("roll_called"), 0U);
  EXPECT_FALSE(job.actor(worker).context.closed());

  job.fate = nullptr;
  EXPECT_LT(time_to_succeed(job, {job.call(worker, {.op = Op::kClose, .timeout = 50s})}), 10s);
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

TEST(Close, WaitsForARestartThatHasClaimedItsRank) {
  WarmTroupe job(12, 1, 0);
  job.one_machine = false;
  std::vector<CallId> calls;
  const Rank worker = close_all_but_a_worker(job, calls);
  job.set({worker}, State::kKilled);
  job.run(25s);
  Join claim = claim_on(job.view(), job.view().member(worker), 1);
  claim.exited = true;
  const Rank sponsor = job.view().council().back().rank;
  job.actor(sponsor).exits_on_outcome = false;
  ASSERT_EQ(job.await(job.ask(sponsor, claim)).status, Status::kOk);
  job.run(25s);
  EXPECT_FALSE(job.view().closing());
  EXPECT_LT(time_to_succeed(job, calls), 10s) << "the restart never confirms";
}

TEST(Close, WaitsForASuspendedRankThatNoSeatCanReach) {
  WarmTroupe job(24, 1, 0);
  const auto is_seat = [&](Member who) { return job.view().is_seated(who); };
  const Rank worker =
      job.ranks_where([&](Rank rank) {
           return !is_seat({rank}) && !is_seat(watchers_of(job.view(), rank).front());
         })
          .at(0);
  job.cut_off(worker);
  job.run(2s);
  job.drop([&](const Letter& letter) {
    return (letter.from.rank == worker && (is_seat(letter.to) || letter.is<Petition>())) ||
           (letter.to.rank == worker && is_seat(letter.from));
  });
  job.run(1min);
  job.actor(worker).exits_on_outcome = true;
  const std::vector<CallId> calls = close_running(job, 1h);
  job.actor(worker).exits_on_outcome = false;
  job.run(1min);
  EXPECT_FALSE(job.view().is_up(worker));
  job.fate = nullptr;
  expect_open_until_the_worker_closes(job, calls);
}

TEST(Close, ARankThatSleptThroughARollingRestartEndsNobody) {
  for (const bool on_record : {true, false}) {
    WarmTroupe job(5, 1, 0);
    job.call({4}, {.op = Op::kClose, .timeout = 1h});
    job.run(100ms);
    job.set({{4}}, State::kSilent);
    job.run(1s);
    for (uint32_t rank = 0; rank < 4; ++rank) {
      job.set({{rank}}, State::kKilled);
      ASSERT_EQ(job.restart({rank}, {(rank + 1) % 4}), Status::kOk);
      if (on_record) job.restarts.push_back({job.view().member({rank}), false, {}, {.port = 1}});
      job.run(1s);
    }
    job.set({{4}}, State::kRunning);
    job.run(10s);
    for (uint32_t rank = 0; rank < (on_record ? 5 : 4); ++rank) {
      EXPECT_FALSE(job.actor({rank}).context.closed()) << rank << on_record;
    }
  }
}

TEST(Close, NoRankTakesTheWordOfAFileWhileItsCouncilRuns) {
  WarmTroupe job(12, 1, 0);
  job.record_says_ended = true;
  job.set({{7}}, State::kPaused);
  job.run(2s);
  job.drop(
      [](const Letter& letter) { return letter.from.rank.value == 7 && letter.is<Petition>(); });
  job.set({{7}}, State::kRunning);
  job.run(5s);
  EXPECT_GT(job.count("end_denied_by_council"), 0U);
  job.cut_off({7});
  job.run(3s);
  ASSERT_TRUE(job.actor({7}).context.closed());
  for (Rank rank; rank.value < 7; rank = rank.next()) {
    job.actor(rank).membership.on_message({{7}}, job.view().epoch(), Farewell{});
  }
  job.run(3s);
  EXPECT_THAT(job.ranks_where([&](Rank rank) { return job.actor(rank).context.closed(); }),
              testing::ElementsAre(Rank{7}));
}

}  // namespace
}  // namespace holdfast::core
