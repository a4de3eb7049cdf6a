#include "protocol/kademlia/codes.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "jobs.h"
#include "protocol/kademlia/odds.h"

namespace holdfast::core {
namespace {

// The fewest keepers that are left, found by trying every fault.
size_t fewest_keepers_left(const Layout& layout, std::span<const Rank> keepers) {
  std::ptrdiff_t most_lost = 0;
  for (const Rank one : keepers) {
    for (const Rank other : keepers) {
      most_lost = std::max(most_lost, std::ranges::count_if(keepers, [&](Rank rank) {
                             const NodeId node = layout.node_of(rank);
                             return node == layout.node_of(one) || node == layout.node_of(other);
                           }));
    }
    if (layout.domain_count() == 1) continue;
    const auto domain_of = [&](Rank rank) { return layout.domain_of(rank); };
    most_lost = std::max(most_lost, std::ranges::count(keepers, domain_of(one), domain_of));
  }
  return keepers.size() - most_lost;
}

RC_GTEST_PROP(Crews, AreTheClosestRanksOnDistinctNodes, ()) {
  const Layout layout = pick_uneven_layout();
  for (RangeId range; range.value < layout.size(); range = range.next()) {
    const std::span<const Rank> crew = layout.crew_of(range);
    std::vector<Rank> closest = by_distance(layout, layout.id_of(range), everyone);
    closest.resize(crew.size());
    RC_ASSERT(std::ranges::is_permutation(crew, closest));
    std::set<NodeId> nodes;
    for (const Rank rank : crew) {
      RC_ASSERT(nodes.insert(layout.node_of(rank)).second);
      RC_ASSERT(std::ranges::equal(layout.crew_of({rank.value}), crew));
    }
  }
}

TEST(Crews, HaveTheSameNodesInEveryPlane) {
  const Layout layout(uniform_sites(2000, 8, 64), 0);
  EXPECT_EQ(layout.distinct_crews().size(), 80);
  EXPECT_EQ(layout.crew_seats(), 2000);
}

RC_GTEST_PROP(Codes, SurviveAnyFaultWithoutAnyOneKeeper, ()) {
  const Layout layout = pick_uneven_layout();
  const std::vector<Rank> down = pick_casualties(layout);
  const auto is_up = [&](Rank rank) { return std::ranges::count(down, rank) == 0; };
  for (const RangeId range : layout.distinct_crews()) {
    const std::optional<CodeChoice> choice = choose_code(layout, range, is_up);
    if (!choice) continue;
    RC_ASSERT(choice->keepers.size() == choice->code.rows());
    RC_ASSERT(choice->code.rows() < choice->code.data * layout.copies());
    RC_ASSERT(std::ranges::all_of(choice->keepers, is_up));
    for (const Rank slowest : choice->keepers) {
      Keepers rest = choice->keepers;
      rest.erase(std::ranges::find(rest, slowest));
      const auto left = static_cast<uint32_t>(fewest_keepers_left(layout, rest));
      RC_ASSERT(left >= choice->code.data);
      RC_ASSERT(level_of(layout, choice->code.data, rest) == Level::kFull);
      RC_ASSERT(survives_faults(layout, left, rest));
      RC_ASSERT(!survives_faults(layout, left + 1, rest));
    }
  }
}

RC_GTEST_PROP(Codes, NeverHaveLargerFragmentsOnMoreNodes, ()) {
  const Layout layout = pick_uneven_layout();
  const std::vector<Rank> down = pick_casualties(layout);
  const auto is_up = [&](Rank rank) { return std::ranges::count(down, rank) == 0; };
  for (const RangeId range : layout.distinct_crews()) {
    const Code on_fewer = choose_code(layout, range, is_up).value_or(CodeChoice{}).code;
    RC_ASSERT(choose_code(layout, range, everyone).value_or(CodeChoice{}).code.data >=
              on_fewer.data);
  }
}

TEST(Codes, DoWithoutKeepersThatWouldOnlyAddParity) {
  const auto launch = std::make_shared<const Layout>(uniform_sites(12, 1, 4), 0);
  std::vector<Move> moves;
  for (uint32_t rank = 8; rank < 12; ++rank) {
    Site spare = launch->site_of({0});
    spare.node = "spare" + std::to_string(rank);
    moves.push_back({{rank}, spare});
  }
  const auto choice = choose_code(*Layout::with_moves(launch, moves), {0}, everyone);
  EXPECT_EQ(describe_codes({choice.value_or(CodeChoice{}).code}), "3+5");
}

TEST(Levels, OfSixteenPlusNineOn2000Nodes) {
  const Layout layout(uniform_sites(2000, 1, 0), 0);
  const auto with = [&](size_t rows) {
    return level_of(layout, 16, layout.crew_of({0}).first(rows));
  };
  EXPECT_EQ(with(24), Level::kFull);
  EXPECT_EQ(with(23), Level::kThin);
  EXPECT_EQ(with(18), Level::kThin);
  EXPECT_EQ(with(17), Level::kCritical);
}

TEST(Codes, OfEvenJobs) {
  for (const auto& [nodes, per_domain, codes] : {std::tuple{4, 1, ""},
                                                 {8, 2, "4+4"},
                                                 {12, 4, "6+6"},
                                                 {12, 3, "7+5"},
                                                 {16, 16, "12+4"},
                                                 {16, 8, "7+9"},
                                                 {32, 8, "10+6"},
                                                 {32, 4, "12+4"},
                                                 {64, 8, "11+5"},
                                                 {256, 32, "13+7 or 9+7"},
                                                 {2000, 64, "16+9"}}) {
    const Layout layout(uniform_sites(nodes, 2, per_domain), 0);
    EXPECT_EQ(describe_codes(coded_odds_of(layout, odds_of(layout)).codes), codes) << nodes;
  }
}

TEST(Codes, KeepTheOddsWhereCopiesUseNearlyAllOfThem) {
  for (const uint32_t nodes : {680, 700, 720, 740}) {
    const Layout layout(uniform_sites(nodes, 1, 20), 0);
    EXPECT_LT(coded_odds_of(layout, odds_of(layout)).loss_one_short, kMostChanceOfLoss) << nodes;
  }
}

// More sets of nodes are more ways to lose a block.
TEST(Codes, KeepTheirOddsWhenUnevenNodesMakeMoreCrews) {
  std::vector<Site> sites;
  std::mt19937 random(1);
  for (const Site& site : uniform_sites(2000, 1, 64)) {
    sites.insert(sites.end(), 4 + random() % 9, site);
  }
  const Layout layout(sites, 0);
  ASSERT_GT(layout.distinct_crews().size(), 300);
  EXPECT_LT(coded_odds_of(layout, {}).loss_one_short, kMostChanceOfBlockLoss);
}

TEST(Codes, CountRanksThatRestartedOnOneNodeAsOneFailure) {
  const auto launch = std::make_shared<const Layout>(uniform_sites(16, 1, 0), 0);
  const Site site = launch->site_of({0});
  const auto layout = Layout::with_moves(launch, {{{1}, site}, {{2}, site}});
  EXPECT_EQ(most_lost_to_a_fault(*layout, layout->crew_of({0})), 4);
  EXPECT_EQ(choose_code(*layout, {0}, everyone).value_or(CodeChoice{}).keepers.size(), 14);
}

TEST(Codes, GiveWayToCopiesOnceOnlyOneOfTwoDomainsIsUp) {
  const Layout layout(uniform_sites(16, 1, 8), 0);
  EXPECT_FALSE(choose_code(layout, {0}, [](Rank rank) { return rank.value < 8; }));
}

TEST(Codes, AreUsedWhereOneIsLeftAfterAnyPromisedFaultUnlessCopiesAreAskedFor) {
  const auto codes = [](uint32_t nodes, uint32_t per_domain, uint32_t copies = 0) {
    return codes_blocks(Layout(uniform_sites(nodes, 2, per_domain), copies), copies);
  };
  using Shapes = std::vector<std::pair<uint32_t, uint32_t>>;
  for (const auto& [nodes, per_domain] :
       Shapes{{7, 0}, {8, 2}, {8, 8}, {9, 3}, {16, 4}, {2000, 64}}) {
    EXPECT_TRUE(codes(nodes, per_domain)) << nodes << " by " << per_domain;
    EXPECT_FALSE(codes(nodes, per_domain, 4)) << nodes << " by " << per_domain;
  }
  for (const auto& [nodes, per_domain] :
       Shapes{{1, 0}, {4, 1}, {6, 0}, {6, 2}, {16, 8}, {70, 64}}) {
    EXPECT_FALSE(codes(nodes, per_domain)) << nodes << " by " << per_domain;
  }
}

}  // namespace
}  // namespace holdfast::core
