#include "protocol/kademlia/placement.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <set>

#include "base/guard.h"
#include "jobs.h"

namespace holdfast::core {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::set<Rank> as_set(const auto& ranks) { return {ranks.begin(), ranks.end()}; }

std::set<Rank> pick_eligible(const Layout& layout) {
  std::set<Rank> ranks = as_set(layout.by_id());
  for (const Rank rank : pick_casualties(layout)) ranks.erase(rank);
  return ranks;
}

Placement place_among(const Layout& layout, RangeId range, const std::set<Rank>& eligible) {
  return place(layout, range, [&](Rank rank) { return eligible.contains(rank); });
}

// The rule said another way: each node puts up its closest rank, each domain queues its nodes,
// and a place in that queue beyond the share goes behind everything within it.
std::vector<Rank> naive_place(const Layout& layout, RangeId range, const std::set<Rank>& eligible) {
  std::set<NodeId> nodes;
  std::map<DomainId, uint32_t> queued;
  std::multimap<uint32_t, Rank> order;
  const KademliaId target = layout.id_of(range);
  for (const Rank rank :
       by_distance(layout, target, [&](Rank r) { return eligible.contains(r); })) {
    if (!nodes.insert(layout.node_of(rank)).second) continue;
    order.emplace(std::max(++queued[layout.domain_of(rank)], layout.domain_share()), rank);
  }
  std::set<Rank> chosen;
  for (const auto& [tier, rank] : order) {
    if (chosen.size() < layout.copies()) chosen.insert(rank);
  }
  return by_distance(layout, target, [&](Rank rank) { return chosen.contains(rank); });
}

RC_GTEST_PROP(Layout, WalksEveryRankByRisingDistance, (uint64_t target)) {
  const Layout layout = pick_uneven_layout();
  std::vector<Rank> walked;
  std::set<KademliaId> ids;
  layout.walk({target * 0x9e3779b97f4a7c15}, [&](Rank rank) {
    walked.push_back(rank);
    return ids.insert(layout.id_of(rank)).second;
  });
  RC_ASSERT(ids.size() == layout.size());
  RC_ASSERT(walked == by_distance(layout, {target * 0x9e3779b97f4a7c15}, everyone));
}

RC_GTEST_PROP(Layout, IsRebuiltTheSameFromItsSitesAndCopies, ()) {
  const Layout layout = pick_uneven_layout();
  RC_ASSERT(Layout(layout.sites(), layout.copies()).by_id() == layout.by_id());
}

RC_GTEST_PROP(Placement, MatchesTheNaiveTwin, ()) {
  const Layout layout = pick_uneven_layout();
  const std::set<Rank> eligible = pick_eligible(layout);
  for (RangeId range; range.value < layout.size(); range = range.next()) {
    const Placement placed = place_among(layout, range, eligible);
    RC_ASSERT(std::vector(placed.begin(), placed.end()) == naive_place(layout, range, eligible));
  }
}

RC_GTEST_PROP(Placement, SpansNodesAndDomains, ()) {
  const Layout layout = pick_uneven_layout();
  const std::set<Rank> eligible = pick_eligible(layout);
  std::map<DomainId, std::set<NodeId>> available;
  for (const Rank rank : eligible) available[layout.domain_of(rank)].insert(layout.node_of(rank));
  const auto room = [&](size_t share) {
    size_t total = 0;
    for (const auto& [domain, nodes] : available) total += std::min(share, nodes.size());
    return std::min<size_t>(total, layout.copies());
  };
  for (RangeId range; range.value < layout.size(); range = range.next()) {
    const Placement placed = place_among(layout, range, eligible);
    std::set<NodeId> nodes;
    std::map<DomainId, size_t> used;
    size_t most = 0;
    for (const Rank rank : placed) {
      RC_ASSERT(eligible.contains(rank));
      RC_ASSERT(nodes.insert(layout.node_of(rank)).second);
      most = std::max(most, ++used[layout.domain_of(rank)]);
    }
    RC_ASSERT(placed.size() == room(kMaxCopies));
    RC_ASSERT(used.size() >= std::min<size_t>(available.size(), 2));
    // No other choice would keep more copies through the loss of any one domain.
    if (most > 1) RC_ASSERT(room(most - 1) < layout.copies());
    if (eligible.contains({range.value})) RC_ASSERT(placed.front().value == range.value);
  }
}

RC_GTEST_PROP(Placement, LosingARankDisplacesNoOther, ()) {
  const Layout layout = pick_uneven_layout();
  std::set<Rank> eligible = pick_eligible(layout);
  const RangeId range{pick(0, layout.size() - 1)};
  while (!eligible.empty()) {
    const Placement before = place_among(layout, range, eligible);
    const Rank lost = pick(0, 1) == 0 ? before[pick(0, before.size() - 1)] : *eligible.begin();
    eligible.erase(lost);
    const std::set<Rank> after = as_set(place_among(layout, range, eligible));
    for (const Rank rank : before) RC_ASSERT(rank == lost || after.contains(rank));
  }
}

TEST(Placement, AsksOnlyTheDomainsWithRoomWhenOneIsDown) {
  const Layout layout(uniform_sites(128, 8, 32), 4);
  // With no survivor the share must rise; with one, a short walk will seldom meet it.
  for (const uint32_t first_up : {256, 255}) {
    std::set<Rank> eligible;
    for (Rank rank{first_up}; rank.value < layout.size(); rank = rank.next()) eligible.insert(rank);
    for (RangeId range; range.value < layout.size(); range = {range.value + 7}) {
      size_t asked = 0;
      const Placement placed = place(layout, range, [&](Rank rank) {
        ++asked;
        return eligible.contains(rank);
      });
      EXPECT_EQ(std::vector(placed.begin(), placed.end()), naive_place(layout, range, eligible));
      EXPECT_LE(asked, 256 + 128);
    }
  }
}

TEST(Layout, CountsRanksAsNodesOnOneHost) {
  const Layout layout(uniform_sites(1, 6, 0), 0);
  EXPECT_EQ(layout.node_count(), 6);
  EXPECT_EQ(layout.domain_count(), 6);
  EXPECT_EQ(layout.copies(), 4);
  EXPECT_EQ(layout.name_of(layout.node_of({5})), "node0/5");
}

TEST(Layout, KeepsAGroupsNodesFarApartWhenNoDomainIsKnown) {
  const Layout layout(uniform_sites(256, 1, 0), 4);
  for (RangeId range; range.value < layout.size(); range = range.next()) {
    std::set<uint32_t> hidden_chassis;
    for (const Rank rank : place(layout, range, everyone)) hidden_chassis.insert(rank.value / 64);
    EXPECT_EQ(hidden_chassis.size(), 4);
  }
}

TEST(Layout, RefusesWhatItCannotHonour) {
  for (const uint32_t copies : {1, 2, 9}) {
    EXPECT_THAT([&] { Layout(uniform_sites(16, 1, 0), copies); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("from 3 to 8")));
  }
  EXPECT_THAT(
      [] {
        Layout({{"a", "c1"}, {"b", "c1"}, {"a", "c2"}}, 0);
      },
      ThrowsMessage<std::invalid_argument>(HasSubstr("node \"a\" is in domain \"c1\"")));
  EXPECT_THROW(Layout({}, 0), std::invalid_argument);
  EXPECT_EQ(Layout(uniform_sites(3, 2, 0), 8).copies(), 3);
}

TEST(Layout, SpreadsSimilarKeysEvenly) {
  const Layout layout(uniform_sites(25, 4, 0), 0);
  std::vector<int> keys(layout.size());
  for (int i = 0; i < 200'000; ++i) ++keys[layout.range_of(fmt::format("task/{}", i)).value];
  EXPECT_GT(std::ranges::min(keys), 1800);
  EXPECT_LT(std::ranges::max(keys), 2200);
}

TEST(Ranges, AKeyAndItsGuardShareOne) {
  const Layout layout(uniform_sites(97, 1, 1), 3);
  for (const std::string& key : {std::string(), std::string("a"), guard_of("a")}) {
    EXPECT_EQ(layout.range_of(guard_of(key)), layout.range_of(key));
  }
}

}  // namespace
}  // namespace holdfast::core
