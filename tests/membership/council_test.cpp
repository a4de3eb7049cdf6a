#include <gmock/gmock.h>

#include "troupe.h"

namespace holdfast::core {
namespace {

using Fate = Troupe::Fate;
using testing::ElementsAre;
using testing::HasSubstr;

void promote(Troupe& job, RangeId range) {
  const RangeState& state = job.view().range(range);
  job.actor(state.holders.front().rank)
      .membership.promote({range, state.generation, state.holders});
}

bool is_seated(const Troupe& job, Rank rank) {
  return std::ranges::count(job.view().council(), rank, &Member::rank) > 0;
}

class Decisions : public testing::Test {
 protected:
  WarmTroupe job{16, 2, 4, 8};
  const Rank leader = job.view().council().front().rank;
};

TEST_F(Decisions, AChangeThatOnlyItsDeadProposerKnewToBeChosenStands) {
  promote(job, {leader.value});
  job.drop([&](const Letter& letter) {
    const bool knows = job.actor(leader).context.view->epoch() > Epoch{0};
    return letter.from.rank == leader && knows;
  });
  job.run_until([&] { return job.view().epoch() == Epoch{1}; });
  job.set({leader}, State::kSilent);
  EXPECT_LT(job.settle({leader}), 500ms);
  EXPECT_EQ(job.count("accepted_change_adopted"), 1U);
}

TEST_F(Decisions, RivalProposersAgreeUnderLossAndReordering) {
  std::minstd_rand random(7);
  job.fate = [&](const Letter& letter) {
    if (letter.is<Heartbeat>()) return Fate::kDeliver;
    const uint32_t roll = random() % 10;
    return roll < 2 ? Fate::kDrop : roll < 7 ? Fate::kHold : Fate::kDeliver;
  };
  for (uint32_t turn = 0; turn < 600; ++turn) {
    promote(job, {turn % job.layout().size()});
    job.run(std::chrono::milliseconds(random() % 60));
    job.release_held();
  }
  job.fate = nullptr;
  EXPECT_LT(job.settle({}), 10s);
  EXPECT_GT(job.count("ballot_outbid"), 0U);
  EXPECT_GT(job.count("accepted_change_adopted"), 0U);
  EXPECT_GT(job.view().epoch().value, 20U);
  EXPECT_EQ(std::set(job.log.begin(), job.log.end()).size(), job.log.size());
}

TEST_F(Decisions, AreReachedHoweverSlowTheVotes) {
  job.hold([](const Letter& letter) { return letter.is<Promise>(); });
  job.set({{21}}, State::kKilled);
  for (int second = 0; second < 10; ++second) {
    job.run(1s);
    job.release_held();
  }
  EXPECT_THAT(job.view().suspended(), ElementsAre(Rank{21}));
}

TEST_F(Decisions, HaveOneProposerWhileItsVotesAreSlow) {
  std::set<Member> proposers;
  job.hold([&](const Letter& letter) {
    if (letter.is<Prepare>()) proposers.insert(letter.from);
    return letter.is<Promise>() || letter.is<Accepted>();
  });
  job.set({{21}}, State::kKilled);
  for (int phase = 0; phase < 3; ++phase) {
    job.run(400ms);
    job.release_held();
  }
  EXPECT_THAT(job.view().suspended(), ElementsAre(Rank{21}));
  EXPECT_THAT(proposers, ElementsAre(Member{leader}));
}

TEST(Chair, ThatFallsSilentCostsNoSecondTimeout) {
  for (const auto& [links, limit] : {std::pair(384U, 180ms), std::pair(8U, 350ms)}) {
    WarmTroupe job(16, 2, 4, links);
    const Rank chair = job.view().council().front().rank;
    const Rank victim = job.ranks_where([&](Rank rank) {
      return job.layout().domain_of(rank) != job.layout().domain_of(chair) && !is_seated(job, rank);
    })[0];
    job.set({chair}, State::kSilent);
    job.set({victim}, State::kKilled);
    EXPECT_LT(job.run_until([&] { return !job.view().is_up(victim); }), limit) << links;
  }
}

TEST_F(Decisions, PassOverAChairThatAnswersButReachesNoQuorum) {
  job.drop([&](const Letter& letter) { return letter.is<Promise>() && letter.to.rank == leader; });
  job.set({{21}}, State::kKilled);
  EXPECT_LT(job.settle({{21}}), 1500ms);
}

TEST_F(Decisions, OutlivesMostOfItsNodesLostOneAfterAnother) {
  std::vector<Rank> lost;
  for (int turn = 0; turn < 12; ++turn) {
    const auto& seats = job.view().council();
    const auto seat =
        std::ranges::find_if(seats, [&](Member who) { return job.view().is_up(who); });
    const auto victims = job.node_of(seat->rank);
    job.set(victims, State::kKilled);
    lost.insert(lost.end(), victims.begin(), victims.end());
    ASSERT_LT(job.settle(lost), 500ms) << turn;
    job.run(200ms);
  }
}

TEST_F(Decisions, SeatsOnlyRanksThatHaveJustAnswered) {
  job.drop([](const Letter& letter) { return letter.is<ProbeAnswer>(); });
  job.set({leader}, State::kKilled);
  job.run(2s);
  EXPECT_TRUE(is_seated(job, leader));
  job.fate = nullptr;
  job.run(2s);
  EXPECT_FALSE(is_seated(job, leader));
}

TEST(SmallCouncil, APauseDoesNotShrinkIt) {
  WarmTroupe job(5, 1, 0);
  job.set({{0}, {1}}, State::kPaused);
  job.run(20s);
  EXPECT_TRUE(job.all_agree_on({{0}, {1}}));
  EXPECT_EQ(job.view().council().size(), 5U);
}

TEST(SmallCouncil, WithoutAMajorityItSaysSoOnceAndCarriesOnWhenItReturns) {
  WarmTroupe job(5, 1, 0);
  job.set({{0}, {1}, {2}}, State::kPaused);
  job.run(20s);
  EXPECT_THAT(job.log, ElementsAre(HasSubstr("holdfast recover")));
  job.set({{0}, {1}}, State::kRunning);
  EXPECT_LT(job.settle({{2}}), 3s) << testing::PrintToString(job.log);
}

TEST(CouncilClient, ReachTheCouncilMergedAndOverFewLinks) {
  Troupe job(128, 8, 16, 128);
  job.run(300ms);
  const Rank leader = job.view().council().front().rank;
  for (uint32_t range = 0; range < job.layout().size(); ++range) promote(job, {range});
  job.run(300ms);
  for (uint32_t range = 0; range < job.layout().size(); ++range) {
    ASSERT_EQ(job.view().range({range}).generation, Generation{2});
  }
  EXPECT_LE(job.view().epoch().value, 2U);
  EXPECT_LT(job.actor(leader).links.size(), 128U);
}

TEST_F(Decisions, ARankThatMissedMoreThanTheHistoryGetsAWholeView) {
  const Rank sleeper{31};
  job.set({sleeper}, State::kSilent);
  job.run(1s);
  while (job.view().changes_since({0})) {
    promote(job, {leader.value});
    job.run(20ms);
  }
  job.set({sleeper}, State::kRunning);
  EXPECT_LT(job.settle({}), 1s);
  EXPECT_EQ(job.count("view_image_adopted"), 1U);
}

TEST(Pace, ALargeJobThatKeepsChangingGetsFewViewsAndStillSuspendsPromptly) {
  Troupe job{512, 8, 64};  // Promotions get one view a second.
  job.run(300ms);
  for (uint32_t range = 0; range < 200; ++range) {
    promote(job, {range});
    job.run(10ms);
  }
  EXPECT_LE(job.view().epoch().value, 3U);
  job.run(1100ms);
  for (uint32_t range = 0; range < 200; ++range) {
    ASSERT_EQ(job.view().range({range}).generation, Generation{2});
  }

  const Rank victim{4000};
  job.set({victim}, State::kKilled);
  EXPECT_LT(job.run_until([&] { return !job.view().is_up(victim); }), 150ms);
}

TEST(Council, FillsASeatThoughTheFirstCannotReachAnother) {
  WarmTroupe job(24, 1, 0);
  const std::vector<Member> seats = job.view().council();
  const Member far = *std::find_if(seats.begin() + 1, seats.end(), [&](Member seat) {
    return !contains(watchers_of(job.view(), seat.rank), seats[0]) &&
           !contains(watchers_of(job.view(), seats[0].rank), seat);
  });
  job.drop([&](const Letter& letter) {
    return (letter.from == seats[0] && letter.to == far) ||
           (letter.from == far && letter.to == seats[0]);
  });
  job.set({seats.back().rank}, State::kKilled);
  EXPECT_LT(job.run_until([&] { return !job.view().is_seated(seats.back()); }), 3s);
}

}  // namespace
}  // namespace holdfast::core
