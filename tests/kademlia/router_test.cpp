#include "protocol/kademlia/router.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <cmath>

#include "jobs.h"
#include "mesh.h"
#include "protocol/kademlia/placement.h"

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

std::vector<uint32_t> pick_budgets() {
  std::vector<uint32_t> budgets(pick(1, 2));
  for (uint32_t& budget : budgets) budget = *rc::gen::element(1U, 48U, 56U, 70U, 384U);
  return budgets;
}

struct Survey {
  size_t most_hops = 0;
  double mean_hops = 0;
  size_t most_links = 0;  // In and out.
  double symmetric = 0;   // The share of preferred contacts that return the favour.
  double busiest = 0;     // The most that a rank is chosen as a contact, over the mean.
};

Survey survey(const Layout& layout, Mesh& mesh) {
  Survey result;
  std::vector<std::vector<Rank>> chosen(layout.size());
  std::mt19937 random(1);
  for (const Rank rank : layout.by_id()) {
    chosen[rank.value] = mesh[rank].neighbours();
    std::ranges::sort(chosen[rank.value]);
    const size_t hops = mesh.route(rank, {static_cast<uint32_t>(random() % layout.size())}).size();
    result.most_hops = std::max(result.most_hops, hops);
    result.mean_hops += static_cast<double>(hops) / layout.size();
  }
  std::vector<size_t> links(layout.size());
  std::vector<double> served(layout.size());
  double total = 0;
  for (const Rank rank : layout.by_id()) {
    if (!mesh.is_up(rank)) continue;
    for (const Rank contact : chosen[rank.value]) {
      const bool mutual = std::ranges::binary_search(chosen[contact.value], rank);
      ++links[rank.value];
      links[contact.value] += mutual ? 0 : 1;
      result.symmetric += mutual ? 1 : 0;
      ++served[contact.value];
      ++total;
    }
  }
  result.most_links = std::ranges::max(links);
  result.symmetric /= total;
  result.busiest = std::ranges::max(served) * layout.size() / total;
  return result;
}

class RoutesAtSize : public testing::TestWithParam<uint32_t> {};

TEST_P(RoutesAtSize, TakeLogarithmicHopsWithinTheBudget) {
  const Layout layout(uniform_sites(GetParam() / 8, 8, std::min(GetParam() / 32, 64U)), 0);
  for (const uint32_t budget : {8, 128, 384}) {
    Mesh mesh(layout, {budget});
    const Survey found = survey(layout, mesh);
    const Digits digits = mesh[{0}].buckets().digits();
    fmt::print(
        "{:6} ranks, budget {:3}: b={} hops {}/{:.2f}/{} (most/mean/bound), links {} (estimate "
        "{}), symmetric {:.1f}%, busiest {:.2f}\n",
        layout.size(), budget, digits.bits, found.most_hops, found.mean_hops, digits.hops(),
        found.most_links, digits.links, 100 * found.symmetric, found.busiest);
    EXPECT_LE(found.most_hops, digits.hops());
    EXPECT_LE(digits.hops(), std::ceil(std::log2(layout.size()) / digits.bits) + 1);
    if (budget == 8) {
      EXPECT_EQ(digits.bits, 1);
      EXPECT_NEAR(found.mean_hops, std::log2(layout.size()) / 2, 1);
    } else {
      EXPECT_LE(found.most_links, budget - kReservedLinks);
      EXPECT_GT(found.symmetric, 0.9);
      EXPECT_LT(found.busiest, 1.5);
    }
    if (budget == 384) {
      EXPECT_EQ(digits.hops(), layout.size() <= 256 ? 1 : layout.size() <= 16'000 ? 2 : 3);
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Router, RoutesAtSize,
                         testing::Values(64, 256, 1000, 4008, 16'000, 100'000),
                         testing::PrintToStringParamName());

TEST(Router, LinksFitTheBudgetOnLopsidedJobsAndAfterALostChassis) {
  for (const uint32_t extra_ranks : {0, 1, 120}) {
    std::vector<Site> sites = uniform_sites(2001, 8, 64);
    sites.insert(sites.end(), extra_ranks, Site(sites.front()));
    const Layout layout(sites, 0);
    Mesh mesh(layout, {384});
    mesh.set_up(mesh.ranks_in({5}), false);
    const size_t links = survey(layout, mesh).most_links;
    fmt::print("{} extra ranks on one node: {} links\n", extra_ranks, links);
    EXPECT_LE(links, 384 - kReservedLinks);
  }
}

// The most nodes that the contacts and fellow holders of one node's ranks are on, in or out.
size_t most_nodes_reached(const Layout& layout, Mesh& mesh) {
  std::vector reached(layout.node_count(), std::vector<bool>(layout.node_count()));
  const auto link = [&](Rank one, Rank other) {
    reached[layout.node_of(one).value][layout.node_of(other).value] = true;
    reached[layout.node_of(other).value][layout.node_of(one).value] = true;
  };
  for (const Rank rank : layout.by_id()) {
    const Placement holders =
        place(layout, {rank.value}, [&](Rank each) { return mesh.is_up(each); });
    for (const Rank holder : holders) link(holders.front(), holder);
    if (!mesh.is_up(rank)) continue;
    for (const Rank contact : mesh[rank].neighbours()) link(rank, contact);
  }
  size_t most = 0;
  for (const auto& row : reached) most = std::max<size_t>(most, std::ranges::count(row, true));
  return most;
}

// A kernel keeps 1,024 neighbours. Heartbeats and the council add a few dozen to these.
TEST(Router, ANodesLinksReachFewNodes) {
  std::vector<std::pair<std::string, std::vector<Site>>> jobs;
  for (const auto& [nodes, ranks] :
       {std::pair(2000U, 8U), {2000U, 6U}, {2003U, 8U}, {2000U, 12U}, {1024U, 8U}}) {
    jobs.emplace_back(fmt::format("{} x {}", nodes, ranks), uniform_sites(nodes, ranks, 64));
  }
  std::vector<Site>& uneven = jobs.emplace_back("2000 x 4 to 12", std::vector<Site>{}).second;
  std::mt19937 random(1);
  for (const Site& site : uniform_sites(2000, 1, 64))
    uneven.insert(uneven.end(), 4 + random() % 9, site);
  for (const auto& [name, sites] : jobs) {
    const Layout layout(sites, 0);
    Mesh mesh(layout, {384});
    const size_t calm = most_nodes_reached(layout, mesh);
    mesh.set_up(mesh.ranks_in({5}), false);
    const size_t after_a_loss = most_nodes_reached(layout, mesh);
    fmt::print("{}: {} nodes, and {} without a chassis\n", name, calm, after_a_loss);
    EXPECT_LT(calm, &sites == &uneven ? 700U : 470U) << name;
    EXPECT_LT(after_a_loss, 768U) << name;
  }
}

TEST(Router, ForwardingLoadIsEven) {
  const Layout layout(uniform_sites(125, 8, 16), 0);
  for (const uint32_t budget : {8, 80, 384}) {
    Mesh mesh(layout, {budget});
    std::vector<double> received(layout.size());
    double total = 0;
    for (const Rank from : layout.by_id()) {
      for (const Rank to : layout.by_id()) {
        for (const Rank hop : mesh.route(from, to)) {
          ++received[hop.value];
          ++total;
        }
      }
    }
    const double busiest = std::ranges::max(received) * layout.size() / total;
    fmt::print("all pairs, budget {}: busiest {:.2f}\n", budget, busiest);
    EXPECT_LT(busiest, budget == 8 ? 2 : 1.4);
  }
}

RC_GTEST_PROP(Router, ReachesAnyRankThroughRanksThatAreUp, ()) {
  const Layout layout = pick_uneven_layout();
  Mesh mesh(layout, pick_budgets());
  mesh.set_up(pick_casualties(layout), false);
  const Rank from{pick(0, layout.size() - 1)};
  const uint32_t choice = pick(0, 3);
  for (const Rank to : layout.by_id()) {
    for (const Rank hop : mesh.route(from, to, choice)) RC_ASSERT(hop == to || mesh.is_up(hop));
  }
}

TEST(Router, ARetryAvoidsTheFirstHopOfTheLostTry) {
  for (const uint32_t nodes : {4, 5, 16, 37}) {
    const Layout layout(uniform_sites(nodes, 2, 2), 0);
    for (const uint32_t budget : {8, 56, 384}) {
      Mesh mesh(layout, {budget});
      for (const Rank from : layout.by_id()) {
        for (const Rank to : layout.by_id()) {
          if (from == to) continue;
          const Rank usual = mesh[from].next_hop(to);
          const std::vector<Rank> retry = mesh.route(from, to, 1);
          ASSERT_NE(retry.front(), usual) << nodes << " nodes, budget " << budget;
          ASSERT_EQ(std::ranges::count(retry, from), 0);
          ASSERT_EQ(std::ranges::count(retry, usual), usual == to ? 1 : 0);
          if (nodes < 16) continue;
          ASSERT_NE(layout.node_of(retry.front()), layout.node_of(usual));
          ASSERT_NE(mesh[from].next_hop(to, 2), retry.front());
        }
      }
    }
  }
}

TEST(Router, AvoidsALostLinkForAWhile) {
  const Layout layout(uniform_sites(64, 2, 8), 0);
  Mesh mesh(layout, {8});
  const Rank from = layout.by_id().front();
  const Rank to = layout.by_id().back();
  const Rank usual = mesh[from].next_hop(to);
  mesh[from].on_link_lost(usual);
  EXPECT_NE(mesh[from].next_hop(to), usual);
  mesh.run(2s);
  EXPECT_EQ(mesh[from].next_hop(to), usual);
}

RC_GTEST_PROP(Router, SpreadReachesEveryRankThatIsUpOnce, ()) {
  const Layout layout = pick_uneven_layout();
  Mesh mesh(layout, pick_budgets());
  mesh.set_up(pick_casualties(layout), false);
  const Rank first{pick(0, layout.size() - 1)};
  std::vector<int> heard(layout.size());
  std::vector<std::pair<Rank, uint32_t>> pending{{first, 0}};
  while (!pending.empty()) {
    const auto [rank, level] = pending.back();
    pending.pop_back();
    RC_ASSERT(++heard[rank.value] == 1);
    mesh[rank].spread(
        level, [](Rank) { return true; },
        [&](Rank next, uint32_t from) { pending.emplace_back(next, from); });
  }
  for (const Rank rank : layout.by_id()) {
    RC_ASSERT((heard[rank.value] == 1) == (mesh.is_up(rank) || rank == first));
  }
}

}  // namespace
}  // namespace holdfast::core
