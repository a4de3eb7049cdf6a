#include "protocol/membership/view/seating.h"

#include <gtest/gtest.h>

#include <bit>
#include <random>
#include <set>

#include "protocol/membership/view/view.h"

namespace holdfast::core {
namespace {

std::shared_ptr<Layout> random_layout(std::minstd_rand& random, uint32_t most_nodes) {
  std::vector<Site> sites;
  const uint32_t domains = 1 + random() % 5;
  for (uint32_t node = 3 + random() % (most_nodes - 2); node > 0; --node) {
    const uint32_t domain = std::min(random() % domains, random() % domains);
    sites.insert(sites.end(), 1 + random() % 3,
                 {"n" + std::to_string(node), "d" + std::to_string(domain)});
  }
  return std::make_shared<Layout>(sites, 0);
}

bool outvotes_any_domain(const Layout& layout, const std::vector<Rank>& seats) {
  for (DomainId lost; lost.value < layout.domain_count(); lost = lost.next()) {
    const size_t left =
        std::ranges::count_if(seats, [&](Rank rank) { return layout.domain_of(rank) != lost; });
    if (2 * left <= seats.size()) return false;
  }
  return true;
}

// Tries every set of nodes.
size_t naive_best_size(const Layout& layout, bool must_outvote) {
  size_t best = 0;
  for (uint32_t set = 1; set < 1U << layout.node_count(); ++set) {
    std::vector<Rank> seats;
    for (uint32_t node = 0; node < layout.node_count(); ++node) {
      if ((set >> node & 1U) != 0) seats.push_back(layout.ranks_of({node}).front());
    }
    if (seats.size() % 2 == 0 || seats.size() > kMaxSeats) continue;
    if (!must_outvote || outvotes_any_domain(layout, seats)) best = std::max(best, seats.size());
  }
  return best;
}

TEST(Seating, AnyTwoMajoritiesMeetAndNoSmallerSetsDo) {
  for (uint32_t seats = 1; seats <= kMaxSeats; ++seats) {
    size_t largest_that_can_miss = 0;
    for (uint32_t one = 0; one < 1U << seats; ++one) {
      const size_t size = std::popcount(one);
      largest_that_can_miss = std::max(largest_that_can_miss, std::min(size, seats - size));
    }
    EXPECT_EQ(majority_of(seats), largest_that_can_miss + 1);
  }
}

TEST(Seating, IsAsGoodAsAnExhaustiveSearchAndStable) {
  std::minstd_rand random(1);
  const auto everyone = [](Rank) { return true; };
  for (int trial = 0; trial < 300; ++trial) {
    const auto layout = random_layout(random, 12);
    const std::vector<Rank> seats = seat_council(*layout, {}, everyone);
    const size_t safe_size = naive_best_size(*layout, true);
    EXPECT_EQ(seats.size(), safe_size > 0 ? safe_size : naive_best_size(*layout, false));
    EXPECT_EQ(outvotes_any_domain(*layout, seats), safe_size > 0);
    std::set<NodeId> nodes;
    for (const Rank rank : seats) EXPECT_TRUE(nodes.insert(layout->node_of(rank)).second);
    EXPECT_EQ(seat_council(*layout, seats, everyone), seats);
  }
}

TEST(Ring, EveryRankThatIsUpIsWatchedByExactlyThoseThatItBeatsFor) {
  std::minstd_rand random(2);
  for (int trial = 0; trial < 300; ++trial) {
    const auto layout = random_layout(random, 40);
    Change change;
    for (uint32_t rank = 2; rank < layout->size(); ++rank) {
      if (random() % 4 < trial % 4U) change.silent.push_back({{rank}});
    }
    const ViewPtr view =
        View::advance(View::launch(layout, std::vector<Address>(layout->size())), change);
    std::set<std::pair<Rank, Rank>> beats;
    std::set<std::pair<Rank, Rank>> watches;
    for (Rank rank; rank.value < layout->size(); rank = rank.next()) {
      if (!view->is_up(rank)) continue;
      EXPECT_FALSE(watchers_of(*view, rank).empty());
      for (const Member watcher : watchers_of(*view, rank)) beats.emplace(rank, watcher.rank);
      for (const Member watched : watched_by(*view, rank)) watches.emplace(watched.rank, rank);
    }
    EXPECT_EQ(beats, watches);
  }
}

}  // namespace
}  // namespace holdfast::core
