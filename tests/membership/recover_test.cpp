#include <gmock/gmock.h>

#include "joins.h"
#include "protocol/membership/lifecycle/old_values.h"
#include "troupe.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

using testing::ElementsAre;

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

TEST(Recover, NotesAFloorThatItLowersForRanksThatMayStillRun) {
  WarmTroupe job(7, 1, 5);
  const View& first = job.view();
  const std::vector<Member> far{{{5}}, {{6}}};
  const auto after = [](const View& view, const Change& change) {
    return *View::advance(View::from_image(view.image()), change);
  };
  const auto runs = [](Member) { return false; };
  const Change lowers{.recoveries = {{.dead = {{4}}}}};
  const View refused = after(first, {.dead = far});
  const std::optional<Lowering> note = lowering_by(lowers, refused, runs);
  ASSERT_TRUE(note);
  EXPECT_FALSE(lowering_by(lowers, refused, [](Member) { return true; }));
  EXPECT_FALSE(lowering_by(lowers, after(first, {.exited = far}), runs));
  EXPECT_FALSE(lowering_by(lowers, after(first, {.silent = far}), runs));
  EXPECT_FALSE(lowering_by(lowers, after(first, {.dead = {far[0]}}), runs));
  EXPECT_FALSE(lowering_by({.recoveries = {{.dead = {{5}, {6}}}}}, refused, runs));

  Recovery of_near{.dead = {{0}, {1}, {2}, {3}, {4}}};
  EXPECT_FALSE(dead_could_have_written(of_near, first));
  of_near.lowerings = {*note};
  EXPECT_TRUE(dead_could_have_written(of_near, first));
  EXPECT_TRUE(dead_could_have_written(of_near, refused));
  // The note is spent once the survivors know what followed it.
  EXPECT_FALSE(dead_could_have_written(of_near, after(refused, {.resumed = far})));
}

// The dead seat decided nothing alone: it could have replaced the other only once that had exited.
TEST(Recover, NeedsNoFlagForOneDeadSeatOfTwo) {
  for (const bool notes_are_missing : {false, true}) {
    WarmTroupe job(2, 1, 0);
    job.reject([](const Letter&) { return true; });
    EXPECT_NE(job.await(job.ask({0}, claim_on(job.view(), {{1}}, 1))).status, Status::kOk);
    ASSERT_EQ(job.view().epoch(), Epoch{0});
    job.set({{0}}, State::kSilent);
    const Recovery recovery{.dead = {{0}}, .notes_are_missing = notes_are_missing};
    EXPECT_EQ(recover(job, {1}, recovery).status, Status::kOk);
  }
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

// The same job, but the rank that is listed as dead was only behind a firewall.
TEST(Recover, DoesNotCountARankThatIsTakenForDeadAndAnswers) {
  WarmTroupe job(4, 1, 0);
  job.reject([](const Letter& letter) { return letter.to.rank == Rank{3}; });
  job.run(2s);
  ASSERT_TRUE(job.view().is_dead({{3}}));
  job.set({{1}, {2}}, State::kSilent);
  job.fate = nullptr;
  EXPECT_EQ(recover(job, {0}, {{{1}, {2}}}).status, Status::kOk);
  EXPECT_TRUE(job.view().is_up(Rank{3}));
}

TEST(Recover, DoesNotCountARankThatIsTakenForDeadAndHeardFromThoughProbesMissIt) {
  WarmTroupe job(4, 1, 0);
  job.reject([](const Letter& letter) { return letter.to.rank == Rank{3}; });
  job.run(2s);
  ASSERT_TRUE(job.view().is_dead({{3}}));
  job.set({{1}, {2}}, State::kSilent);
  job.drop([](const Letter& letter) { return letter.to.rank == Rank{3} && letter.is<Probe>(); });
  EXPECT_EQ(recover(job, {0}, {{{1}, {2}}}).status, Status::kOk);
  EXPECT_TRUE(job.view().is_up(Rank{3}));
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
  for (const bool restarts_on_record : {false, true}) {
    WarmTroupe job(7, 1, 0);
    job.set({{1}}, State::kKilled);
    job.run(1s);
    job.cut_off({0});
    ASSERT_EQ(job.restart({1}, {2}), Status::kOk);
    const auto dead = job.ranks_where([](Rank rank) { return rank.value >= 2; });
    job.set(dead, State::kKilled);
    Recovery recovery{dead, false, true};
    recovery.notes_are_missing = !restarts_on_record;
    if (restarts_on_record) recovery.restarts = {{{{1}, {1}}}};
    EXPECT_EQ(recover(job, {0}, recovery).status, Status::kUnknown);
  }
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

// What the first attempt had accepted must come back through the canvassers.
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

TEST(Recover, FinishesAnEarlierOneThatShutARestartOut) {
  WarmTroupe job(12, 1, 0);
  std::vector<Rank> dead;
  for (const Member seat : job.view().council()) dead.push_back(seat.rank);
  const auto others = job.ranks_where([&](Rank rank) { return !job.view().is_seated({rank}); });
  const Rank restarted = others[2];
  const auto survives = [&](Member who) { return who.rank == others[0] || who.rank == others[1]; };
  job.drop([&](const Letter& letter) { return survives(letter.from) != survives(letter.to); });
  job.set({restarted}, State::kKilled);
  ASSERT_EQ(job.restart(restarted, dead[0]), Status::kOk);
  job.set(dead, State::kSilent);
  job.set({restarted}, State::kSilent);

  job.drop([](const Letter& letter) { return letter.is<Accepted>(); });
  std::vector<Rank> all = dead;
  all.push_back(restarted);
  ASSERT_EQ(recover(job, others[0], {.dead = all, .accept_old_values = true}).status,
            Status::kUnknown);
  job.fate = nullptr;
  const Member stranger = job.actor(restarted).context.self;
  const CallId second = job.call(
      others[0], {.op = Op::kRecover,
                  .value = encode_value(Recovery{.dead = dead, .accept_old_values = true})});
  job.run(100ms);
  job.actor(others[0]).membership.on_heard(stranger, job.actor(restarted).context.view->epoch());
  EXPECT_EQ(job.await(second).status, Status::kOk);
}

TEST(Recover, NeedsTheFlagIfTheDeadMayHaveRunAThinList) {
  for (const uint32_t generation : {0U, 1U}) {
    WarmTroupe job(3, 1, 0);
    job.set({{0}, {1}}, State::kSilent);
    EXPECT_EQ(recover(job, {2}, {.dead = {{0}, {1}}, .thinnings = {{{0}, {generation}}}}).status,
              generation == 1 ? Status::kCancelled : Status::kOk);
  }
}

}  // namespace
}  // namespace holdfast::core
