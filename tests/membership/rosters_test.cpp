// What views and their judges make of ranges whose holders may have been benched.
#include "protocol/membership/view/rosters.h"

#include <gtest/gtest.h>

#include "protocol/membership/view/announcements.h"
#include "protocol/membership/view/release.h"
#include "protocol/membership/view/safety.h"

namespace holdfast::core {
namespace {

constexpr RangeId kRange{0};

ViewPtr launch_on(uint32_t nodes, uint32_t nodes_per_domain = 1, uint32_t copies = 5) {
  return View::launch(std::make_shared<Layout>(uniform_sites(nodes, 1, nodes_per_domain), copies),
                      std::vector<Address>(nodes));
}

class Rosters : public testing::Test {
 protected:
  [[nodiscard]] const RangeState& range() const { return view->range(kRange); }
  void apply(const Change& change) { view = View::advance(view, change); }
  [[nodiscard]] std::vector<Member> holders(size_t from, size_t to) const {
    return {launched.begin() + from, launched.begin() + to};
  }
  void renew() { apply({.promotions = {{kRange, range().generation, range().holders}}}); }
  // So that no other range has a say on this one's holders and notaries.
  void move_other_ranges_away() {
    Members others;
    for (Rank rank; others.size() < launched.size(); rank = rank.next()) {
      const Member who = view->member(rank);
      if (!contains(launched, who) && !contains(notaries, who)) others.push_back(who);
    }
    Change change;
    for (RangeId id = kRange.next(); id.value < view->layout().size(); id = id.next()) {
      change.promotions.push_back({id, view->range(id).generation, others});
    }
    apply(change);
  }
  // Three holders, and so many notaries.
  [[nodiscard]] std::vector<Member> quorum_and(size_t count) const {
    std::vector<Member> members = holders(0, 3);
    members.insert(members.end(), notaries.begin(), notaries.begin() + count);
    return members;
  }
  [[nodiscard]] Admission admission_of(Member old) const {
    return view->admission_of({.replaces = old, .incarnation = view->next_incarnation(old.rank)});
  }

  ViewPtr view = launch_on(30);
  Members launched = range().holders;
  Members notaries = range().roster.notaries;
};

TEST(Notaries, NeedFiveMoreNodesAndAHolderToSpare) {
  EXPECT_TRUE(launch_on(10)->range(kRange).roster.exists());
  EXPECT_TRUE(launch_on(9, 1, 4)->range(kRange).roster.exists());
  EXPECT_FALSE(launch_on(9)->range(kRange).roster.exists());
  EXPECT_FALSE(launch_on(30, 1, 3)->range(kRange).roster.exists());
}

TEST(Notaries, AnElectionOutlastsAnyDomainBesideADroppedHolder) {
  for (const uint32_t nodes_per_domain : {2, 5, 10}) {
    const ViewPtr first = launch_on(20, nodes_per_domain);
    for (RangeId id; id.value < 20; id = id.next()) {
      const ViewPtr view = View::advance(first, {.silent = {first->range(id).holders.front()}});
      ASSERT_TRUE(view->range(id).roster.exists());
      for (DomainId lost; lost.value < view->layout().domain_count(); lost = lost.next()) {
        EXPECT_TRUE(can_elect(*view, id, [&](Member who) {
          return view->is_up(who) && view->layout().domain_of(who.rank) != lost;
        }));
      }
    }
  }
}

TEST(Notaries, AnElectionOutlastsAnyTwoOfFourDomains) {
  for (const uint32_t copies : {4, 5}) {
    const ViewPtr view = launch_on(40, 10, copies);
    for (RangeId id; id.value < 40; id = id.next()) {
      for (uint32_t pair = 0; pair < 16; ++pair) {
        EXPECT_TRUE(can_elect(*view, id, [&](Member who) {
          const uint32_t domain = view->layout().domain_of(who.rank).value;
          return domain != pair / 4 && domain != pair % 4;
        }));
      }
    }
  }
}

TEST(Notaries, ThreeHoldersOfAnyNumberNeedNone) {
  const ViewPtr first = launch_on(30, 1, 8);
  const RangeState& range = first->range(kRange);
  std::vector<Member> dead(range.roster.notaries.begin(), range.roster.notaries.end());
  dead.insert(dead.end(), range.holders.begin(), range.holders.begin() + 5);
  EXPECT_FALSE(is_undecidable(*View::advance(first, {.exited = dead}), kRange));
  dead.push_back(range.holders[5]);
  EXPECT_TRUE(is_undecidable(*View::advance(first, {.exited = dead}), kRange));
}

TEST_F(Rosters, AJobThatBeginsWithoutSomeRanksNeedsNoneOfTheirVotes) {
  view = View::launch(view->shared_layout(), std::vector<Address>(30), {1}, false, {}, {}, {},
                      false, {}, /*lacks_ranks=*/true);
  EXPECT_NE(wait_for_new_roster(*view, kRange), std::nullopt);
  apply({.exited = quorum_and(5)});
  EXPECT_FALSE(is_undecidable(*view, kRange));
}

TEST(Quorums, SpanTwoDomains) {
  const ViewPtr view = launch_on(20, 10);
  Members by_domain = view->range(kRange).holders;
  const auto domain_of = [&](Member who) { return view->layout().domain_of(who.rank); };
  std::ranges::sort(by_domain, {}, [&](Member who) {
    return -std::ranges::count(view->range(kRange).holders, domain_of(who), domain_of);
  });
  EXPECT_FALSE(is_quorum(*view, kRange, {by_domain[0], by_domain[1], by_domain[2]}));
  EXPECT_TRUE(is_quorum(*view, kRange, {by_domain[0], by_domain[1], by_domain[4]}));
}

TEST_F(Rosters, KeepTheDroppedUntilAPromotion) {
  apply({.silent = holders(0, 2)});
  EXPECT_TRUE(std::ranges::is_permutation(range().voters(), launched));
  renew();
  EXPECT_TRUE(range().roster.dropped.empty());
  EXPECT_FALSE(range().roster.exists());
}

TEST_F(Rosters, ADroppedMemberHasNotHandedOver) {
  const auto unseated =
      std::ranges::find_if(launched, [&](Member who) { return !view->is_seated(who); });
  ASSERT_NE(unseated, launched.end());
  apply({.silent = {*unseated}});
  apply({.resumed = {*unseated}, .leaves = {{*unseated, Departure::kConfirmed}}});
  EXPECT_FALSE(view->has_handed_over(*unseated));
  EXPECT_EQ(wait_for_new_roster(*view, kRange), Duration{});
}

TEST_F(Rosters, ALineupListsItsPlayersWhetherOrNotTheyAreUp) {
  apply({.silent = holders(0, 2)});
  apply({.silent = holders(2, 3)});
  const Members players(launched.begin(), launched.begin() + 3);
  apply({.promotions = {{.range = kRange,
                         .generation = range().generation,
                         .holders = players,
                         .is_lineup = true}}});
  EXPECT_EQ(range().holders, players);
  EXPECT_FALSE(range().roster.exists());
  EXPECT_EQ(admission_of(launched[0]), Admission::kLastCopy);
}

TEST_F(Rosters, NoRestartReplacesAMemberWhileThoseThatAreUpMayAllBeBenched) {
  apply({.silent = holders(0, 2)});
  EXPECT_EQ(admission_of(launched[0]), Admission::kAllowed);
  apply({.silent = holders(2, 3)});
  for (const Member old : holders(0, 3)) EXPECT_EQ(admission_of(old), Admission::kSpareCopy);
}

// The two that are dead and the one that is evicted may have been the players.
TEST_F(Rosters, NoEvictionReplacesWhatMayBeTheLastPlayer) {
  move_other_ranges_away();
  const Member old = launched[2];
  const Join join{.replaces = old, .incarnation = view->next_incarnation(old.rank), .evicts = true};
  apply({.exited = holders(0, 1)});
  EXPECT_EQ(view->admission_of(join), Admission::kAllowed);
  apply({.exited = holders(1, 2)});
  EXPECT_EQ(view->admission_of(join), Admission::kSpareCopy);
  EXPECT_NE(wait_for_new_roster(*view, kRange), std::nullopt);
  renew();
  EXPECT_EQ(view->admission_of(join), Admission::kAllowed);
}

TEST_F(Rosters, NotariesAreNotReleasedWhileAnElectionNeedsThem) {
  move_other_ranges_away();
  std::vector<Leave> leaves;
  for (const Member who : notaries) leaves.push_back({who, Departure::kConfirmed});
  apply({.council = holders(3, 5), .leaves = leaves});
  for (Leave& leave : leaves) leave.step = Departure::kReleased;
  apply({.exited = holders(0, 3)});
  const std::vector<Member> going = releasable(*view, leaves);
  EXPECT_TRUE(can_elect(*view, kRange, [&](Member who) {
    return view->is_up(who) && std::ranges::count(going, who) == 0;
  }));
  EXPECT_FALSE(going.empty());
}

TEST_F(Rosters, NoRestartReplacesANotaryThatAnElectionWaitsFor) {
  move_other_ranges_away();
  apply({.silent = {notaries.begin(), notaries.begin() + 4}});
  EXPECT_EQ(admission_of(notaries[0]), Admission::kAllowed);
  apply({.exited = holders(0, 3)});
  EXPECT_EQ(admission_of(notaries[0]), Admission::kLastCopy);
  apply({.resumed = {notaries[1]}});
  EXPECT_EQ(admission_of(notaries[0]), Admission::kAllowed);
}

TEST_F(Rosters, NorDoSuchNotariesLeave) {
  move_other_ranges_away();
  Change change{.council = holders(3, 5)};
  for (const Member who : notaries) change.leaves.push_back({who, Departure::kConfirmed});
  apply(change);
  EXPECT_TRUE(view->has_handed_over(notaries[0]));
  apply({.silent = holders(3, 5), .exited = holders(0, 3)});
  EXPECT_FALSE(view->has_handed_over(notaries[0]));
}

TEST_F(Rosters, AnEvictionInAFullStoreLeavesTwoCopiesForCertain) {
  move_other_ranges_away();
  apply({.exited = holders(0, 1)});
  EXPECT_FALSE(Safety(*view).has_copy_to_spare_without(holders(1, 2)));
  EXPECT_NE(wait_for_new_roster(*view, kRange), std::nullopt);
  renew();
  EXPECT_TRUE(Safety(*view).has_copy_to_spare_without(holders(1, 2)));
}

// A launcher would never take the wave of deaths for ended, and so add later ones to it.
TEST_F(Rosters, NoRepairOrOtherEvictionWaitsForAnUndecidableRange) {
  move_other_ranges_away();
  apply({.exited = quorum_and(4)});
  EXPECT_TRUE(Safety(*view).is_repaired());
  EXPECT_TRUE(Safety(*view).can_lose({&notaries[4], 1}));
  EXPECT_FALSE(Safety(*view).can_lose(holders(3, 4)));
}

TEST_F(Rosters, AnOutageSaysWhoseWordAnUndecidableRangeNeeds) {
  move_other_ranges_away();
  apply({.dead = quorum_and(4)});
  EXPECT_EQ(outage_of(*view).undecidable, 1);
  EXPECT_EQ(doubtful_voters(*view).size(), 7);
  apply({.exited = quorum_and(4)});
  EXPECT_EQ(outage_of(*view).undecidable, 1);
  EXPECT_TRUE(doubtful_voters(*view).empty());
}

TEST_F(Rosters, AListThatARecoveryHasShortenedIsOutUntilItsElectionIsOver) {
  Recovery recovery;
  for (Rank rank; rank.value < view->layout().size(); rank = rank.next()) {
    if (rank != launched[3].rank && rank != launched[4].rank) recovery.dead.push_back(rank);
  }
  move_other_ranges_away();
  apply({.recoveries = {recovery}});
  ASSERT_TRUE(view->serves(kRange));
  EXPECT_EQ(outage_of(*view).unavailable, view->layout().size());
}

TEST(LostRange, StandsInTheWayOfNoEviction) {
  const ViewPtr first = launch_on(30);
  const Members dead = first->range(kRange).holders;
  ViewPtr view = View::advance(first, {.exited = {dead.begin(), dead.end()}});
  Change renewal;
  for (RangeId id; id.value < 30; id = id.next()) {
    if (view->is_lost(id)) continue;
    renewal.promotions.push_back({id, view->range(id).generation, view->range(id).holders});
  }
  view = View::advance(view, renewal);
  EXPECT_TRUE(Safety(*view).can_lose({}));
}

TEST_F(Rosters, FailedRanksAreReleasedOnlyWhileAPlayerStays) {
  std::vector<Leave> leaves;
  for (const Member who : launched) leaves.push_back({who, Departure::kConfirmed});
  apply({.council = {notaries.begin(), notaries.end()}, .leaves = leaves});
  for (Leave& leave : leaves) leave.step = Departure::kReleased;
  EXPECT_EQ(releasable(*view, leaves).size(), kMostBenched);
}

TEST_F(Rosters, AJobCanLoseTwoHoldersForCertainButNotThree) {
  EXPECT_TRUE(Safety(*view).can_lose(holders(0, 2)));
  EXPECT_FALSE(Safety(*view).can_lose(holders(0, 3)));
}

TEST_F(Rosters, WithoutAQuorumOrTwoNotariesOnlyTheUsersWordDecides) {
  apply({.exited = quorum_and(3)});
  EXPECT_FALSE(is_undecidable(*view, kRange));
  apply({.exited = {notaries[3]}});
  EXPECT_TRUE(is_undecidable(*view, kRange));
  EXPECT_TRUE(Safety(*view).is_any_lost());
  apply({.recoveries = {{}}});
  EXPECT_TRUE(is_undecidable(*view, kRange));
  apply({.recoveries = {{.accept_old_values = true}}});
  EXPECT_FALSE(is_undecidable(*view, kRange));
}

TEST_F(Rosters, NotariesThatAreDownAreReplaced) {
  EXPECT_EQ(wait_for_new_roster(*view, kRange), std::nullopt);
  apply({.dead = {notaries[0], notaries[1]}});
  EXPECT_FALSE(can_bench(*view, kRange));
  EXPECT_NE(wait_for_new_roster(*view, kRange), std::nullopt);
  renew();
  EXPECT_TRUE(can_bench(*view, kRange));
  EXPECT_EQ(wait_for_new_roster(*view, kRange), std::nullopt);
}

}  // namespace
}  // namespace holdfast::core
