#include "protocol/kademlia/odds.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <map>
#include <set>

#include "jobs.h"
#include "protocol/kademlia/placement.h"

namespace holdfast::core {
namespace {

using testing::HasSubstr;

Layout tidewater(uint32_t copies) { return {uniform_sites(2000, 8, 64), copies}; }

struct Repair {
  size_t nodes = 0;    // That receive a copy.
  double fullest = 0;  // The fullest node afterwards, over the mean before.
};

Repair repair_after(const Layout& layout, absl::FunctionRef<bool(Rank)> survives) {
  std::map<NodeId, uint32_t> gained;
  for (RangeId range; range.value < layout.size(); range = range.next()) {
    const Placement before = place(layout, range, everyone);
    for (const Rank rank : place(layout, range, survives)) {
      if (std::ranges::count(before, rank) == 0) ++gained[layout.node_of(rank)];
    }
  }
  uint32_t most = 0;
  for (const auto& [node, copies] : gained) most = std::max(most, copies);
  return {gained.size(), 1 + most / (8.0 * layout.copies())};
}

TEST(Odds, OfTidewaterWithGroupedIds) {
  struct Row {
    uint32_t copies;
    uint32_t most_sets;
    double loss;
  };
  for (const Row row : {Row{3, 672, 0.078}, Row{4, 500, 0.0029}, Row{5, 400, 0.00011}}) {
    const Odds odds = odds_of(tidewater(row.copies));
    fmt::print("{} copies: {} sets, loss {:.3g}%, too few {:.3g}%, fullest node {:.2f}\n",
               row.copies, odds.replica_sets, 100 * odds.loss, 100 * odds.too_few,
               odds.fullest_node);
    EXPECT_LE(odds.replica_sets, row.most_sets);
    EXPECT_NEAR(odds.loss, row.loss, row.loss * 0.05);
    EXPECT_NEAR(odds.fullest_node, 1.0, 0.05);
    EXPECT_EQ(odds.copies_after_domain_loss, row.copies - 1);
  }
}

std::set<std::set<NodeId>> holder_sets(const Layout& layout) {
  std::set<std::set<NodeId>> sets;
  for (RangeId range; range.value < layout.size(); range = range.next()) {
    std::set<NodeId> nodes;
    for (const Rank rank : place(layout, range, everyone)) nodes.insert(layout.node_of(rank));
    sets.insert(nodes);
  }
  return sets;
}

TEST(Odds, AgreeWithDrawingDeadNodes) {
  // Small and uneven as well, where the formula's assumption of independence is weakest.
  for (const Layout& layout : {tidewater(3), tidewater(5), Layout(uniform_sites(103, 4, 20), 4)}) {
    const std::set<std::set<NodeId>> sets = holder_sets(layout);
    std::vector<std::vector<size_t>> sets_of(layout.node_count());
    for (size_t index = 0; const auto& set : sets) {
      for (const NodeId node : set) sets_of[node.value].push_back(index);
      ++index;
    }
    const Odds odds = odds_of(layout);
    constexpr int kDraws = 20'000;
    std::mt19937 random(1);
    double lost = 0;
    double too_few = 0;
    for (int draw = 0; draw < kDraws; ++draw) {
      std::vector<uint32_t> left(sets.size(), layout.copies());
      for (const NodeId node : random_nodes(layout, odds.dead_nodes, random)) {
        for (const size_t set : sets_of[node.value]) --left[set];
      }
      lost += std::ranges::min(left) == 0 ? 1.0 / kDraws : 0;
      too_few += std::ranges::min(left) < kHoldersToServe ? 1.0 / kDraws : 0;
    }
    fmt::print(
        "{} nodes, {} copies: loss {:.3g}% (drawn {:.3g}%), too few {:.3g}% (drawn {:.3g}%)\n",
        layout.node_count(), layout.copies(), 100 * odds.loss, 100 * lost, 100 * odds.too_few,
        100 * too_few);
    EXPECT_NEAR(odds.loss, lost, 0.1 * lost + 0.0005);
    EXPECT_NEAR(odds.too_few, too_few, 0.25 * too_few);
  }
}

TEST(Odds, RepairIsWide) {
  const Layout layout = tidewater(5);
  const Repair node = repair_after(layout, [&](Rank r) { return layout.node_of(r).value != 77; });
  const Repair chassis =
      repair_after(layout, [&](Rank r) { return layout.domain_of(r).value != 3; });
  fmt::print("a node is rebuilt on {} nodes, a chassis on {}; the fullest grows to {:.2f}\n",
             node.nodes, chassis.nodes, chassis.fullest);
  // All the other groups of its crew, and evenly: 40 ranges, and at most 4 on one node.
  EXPECT_EQ(node.nodes, 20);
  EXPECT_LE(node.fullest, 1.1);
  EXPECT_GE(chassis.nodes, 1200);
  EXPECT_LE(chassis.fullest, 1.1);
}

TEST(Odds, OneShortNodeAddsFewReplicaSets) {
  std::vector<Site> sites = uniform_sites(2000, 8, 64);
  sites.resize(sites.size() - 5);
  EXPECT_LE(odds_of(Layout(sites, 0)).replica_sets, 430);
}

TEST(Odds, ChooseTheCopies) {
  EXPECT_EQ(default_copies(1), 4);
  EXPECT_EQ(default_copies(500), 4);
  EXPECT_EQ(default_copies(2000), 5);
  EXPECT_EQ(default_copies(20'000), 6);
  for (uint32_t nodes = 5; nodes < 3000; nodes += 1 + nodes / 16) {
    EXPECT_LT(odds_of(Layout(uniform_sites(nodes, 8, 16), 0)).loss, 0.001) << nodes << " nodes";
  }
}

std::vector<Site> sites_of(const std::vector<uint32_t>& nodes_by_domain) {
  std::vector<Site> sites;
  for (size_t domain = 0; domain < nodes_by_domain.size(); ++domain) {
    for (const Site& site : uniform_sites(nodes_by_domain[domain], 8, 0)) {
      sites.push_back({fmt::format("{}-{}", domain, site.node), fmt::format("c{}", domain)});
    }
  }
  return sites;
}

TEST(Odds, OfLopsidedJobsAreUnderOneInAThousandToo) {
  const std::vector<std::vector<uint32_t>> shapes{
      {58, 200, 32}, {200, 111, 200, 200}, {173, 83}, {64, 33, 64, 64}, {5, 22, 64, 36, 64}};
  for (const auto& shape : shapes) {
    const Layout layout(sites_of(shape), 0);
    EXPECT_LT(odds_of(layout).loss, 0.001) << shape.front();
    // A restart builds its layout from the number that was chosen.
    EXPECT_EQ(layout.by_id(), Layout(sites_of(shape), layout.copies()).by_id());
  }
}

TEST(Odds, ASmallDomainIsNotMadeToHoldEveryKey) {
  const std::vector<std::vector<uint32_t>> shapes{
      {64, 64, 64, 1}, {64, 64, 30, 10}, {40, 20, 3, 1}, {16, 16, 16, 15}, {64, 8}};
  for (const auto& shape : shapes) {
    const std::vector<Site> sites = sites_of(shape);
    const Layout layout(sites, 0);
    const Odds chosen = odds_of(layout);
    const Odds four = odds_of(Layout(sites, 4));
    fmt::print("{}: fullest node {:.2f} with 4 copies, {:.2f} with {}; loss {:.2g} and {:.2g}\n",
               fmt::join(shape, "+"), four.fullest_node, chosen.fullest_node, layout.copies(),
               four.loss, chosen.loss);
    EXPECT_GE(chosen.copies_after_domain_loss, four.copies_after_domain_loss);
    EXPECT_LE(chosen.fullest_node * layout.copies(), four.fullest_node * 4);
    if (shape.front() == 16) {
      EXPECT_EQ(layout.copies(), 4);
    } else if (shape.size() == 4 && shape.front() == 64) {
      EXPECT_LT(chosen.fullest_node, 2);
    }
  }
}

TEST(Odds, AreSaidInOneLine) {
  const auto line = [](uint32_t nodes, uint32_t per_domain) {
    return describe_survival(Layout(uniform_sites(nodes, 8, per_domain), 0));
  };
  EXPECT_THAT(line(2000, 64),
              HasSubstr("any 2 nodes (4 while all copies are in place) or any one domain"));
  EXPECT_THAT(line(3, 1), HasSubstr("any 2 nodes;"));
  EXPECT_THAT(line(2000, 64), HasSubstr("1 in 8,800"));
  EXPECT_THAT(line(16, 16), HasSubstr("but not of the domain"));
  EXPECT_THAT(line(16, 8), HasSubstr("holdfast recover"));
  EXPECT_THAT(line(3, 1), HasSubstr("holdfast recover"));
  EXPECT_THAT(line(16, 0), HasSubstr("no failure domains are known"));
  EXPECT_THAT(line(1, 0), HasSubstr("but not of the host"));
}

TEST(Odds, ThreeDomainsAreNotEnoughIfOneHasNearlyAllNodes) {
  const auto line = [](std::string_view domains) {
    std::vector<Site> sites;
    for (const char domain : domains) {
      sites.push_back({"n" + std::to_string(sites.size()), std::string(1, domain)});
    }
    return describe_survival(Layout(sites, 0));
  };
  for (const char* domains : {"aaabc", "aaaaaaaabc", "aaaabb"}) {
    EXPECT_THAT(line(domains), HasSubstr("losing two nodes can need `holdfast recover`"));
    EXPECT_THAT(line(domains), HasSubstr("losing a domain can need `holdfast recover`"));
  }
  for (const char* domains : {"aabbc", "aaaaaaaabbc", "aaaabcd"}) {
    EXPECT_THAT(line(domains), testing::Not(HasSubstr("recover"))) << domains;
  }
}

}  // namespace
}  // namespace holdfast::core
