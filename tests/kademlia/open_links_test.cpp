#include <gtest/gtest.h>

#include <set>

#include "mesh.h"

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

// 512 ranks with routes of two hops, and the links that they opened at launch.
class OpenLinks : public testing::Test {
 protected:
  OpenLinks() {
    open_lasting_links();
    mesh.linked = [this](Rank from, Rank to) { return links.contains(std::minmax(from, to)); };
  }
  void open_lasting_links() {
    for (const Rank rank : layout.by_id()) {
      for (const Rank other : mesh[rank].neighbours()) links.insert(std::minmax(rank, other));
    }
  }
  // Of the calls between ranks that are up, how many must wait for a dial.
  size_t cold_routes() {
    size_t cold = 0;
    for (const Rank from : layout.by_id()) {
      const Rank to{(from.value * 37 + 101) % layout.size()};
      if (from == to || !mesh.is_up(from) || !mesh.is_up(to)) continue;
      std::vector<Rank> route{from, mesh[from].first_hop(to, 0)};
      std::ranges::copy(mesh.route(route.back(), to), std::back_inserter(route));
      if (std::ranges::adjacent_find(route, std::not_fn(mesh.linked)) != route.end()) ++cold;
    }
    return cold;
  }

  Layout layout{uniform_sites(64, 8, 8), 0};
  Mesh mesh{layout, {384}};
  std::set<std::pair<Rank, Rank>> links;
};

TEST_F(OpenLinks, CarryAllCallsJustAfterADomainIsLostAndAfterItReturns) {
  const std::vector<Rank> domain = mesh.ranks_in({1});
  mesh.set_up(domain, false);
  EXPECT_EQ(cold_routes(), 0U);
  mesh.run(5s);
  EXPECT_GT(cold_routes(), 20U);
  open_lasting_links();

  const auto is_back = [&](Rank rank) { return layout.domain_of(rank) == DomainId{1}; };
  std::erase_if(links, [&](auto link) { return is_back(link.first) != is_back(link.second); });
  mesh.set_up(domain, true);
  for (const Rank from : mesh.ranks_in({2})) {
    for (const Rank to : mesh.ranks_in({3})) EXPECT_FALSE(is_back(mesh[from].next_hop(to)));
  }
}

TEST_F(OpenLinks, CarryEveryRetry) {
  const Rank to = layout.by_id().back();
  for (const Rank from : layout.by_id()) {
    for (uint32_t choice = 1; from != to && choice < 10; ++choice) {
      EXPECT_TRUE(mesh.linked(from, mesh[from].first_hop(to, choice)));
    }
  }
}

TEST_F(OpenLinks, ASlowContactIsAvoidedForAWhileUnlessAllAre) {
  const Rank from = layout.by_id().front();
  const Rank to = layout.by_id().back();
  Router& router = mesh[from];
  const Rank usual = router.next_hop(to);
  router.avoid(usual, mesh.now() + 1s);
  EXPECT_NE(router.next_hop(to), usual);
  mesh.run(1s);
  EXPECT_EQ(router.next_hop(to), usual);
  for (const Rank contact : router.buckets().contacts(router.buckets().index_of(to))) {
    router.avoid(contact, mesh.now() + 1s);
  }
  EXPECT_EQ(router.next_hop(to), usual);
}

}  // namespace
}  // namespace holdfast::core
