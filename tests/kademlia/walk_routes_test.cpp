#include "protocol/kademlia/walk_routes.h"

#include <gmock/gmock.h>

#include <set>

#include "protocol/kademlia/node_groups.h"

namespace holdfast::core {
namespace {

WalkRoutes walk_routes_of(const Layout& layout, Rank rank, uint32_t spare_links) {
  return {layout, rank, Buckets(layout, rank, Digits::choose(layout, 384)), 384, spare_links};
}

TEST(WalkRoutes, BothEndsWantEachLinkAndTheBudgetBoundsThem) {
  const Layout layout(uniform_sites(2000, 8, 64), 5);
  const NodeGroups& groups = layout.node_groups();
  const Rank self{4321};
  for (const uint32_t spare_links : {0U, 120U, 384U}) {
    const WalkRoutes routes = walk_routes_of(layout, self, spare_links);
    EXPECT_LT(routes.links().size() + Digits::choose(layout, 384).links, 384 + spare_links);
    for (const Rank other : routes.links()) {
      ASSERT_THAT(walk_routes_of(layout, other, spare_links).links(), testing::Contains(self));
    }
    for (uint32_t group = 0; group < groups.count(); ++group) {
      const std::optional<Rank> entry = routes.entry_to(group);
      EXPECT_TRUE(entry ? groups.position_of(*entry).group == group : spare_links < 384);
    }
  }
}

// Linux keeps 1,024 neighbours by default.
TEST(WalkRoutes, TheRanksOfANodeReachOneNodeOfEachOtherGroup) {
  const Layout layout(uniform_sites(2000, 8, 64), 5);
  std::set<NodeId> nodes;
  for (const Rank rank : layout.ranks_of({77})) {
    const WalkRoutes routes = walk_routes_of(layout, rank, 384);
    for (const Rank other : routes.links()) nodes.insert(layout.node_of(other));
  }
  EXPECT_EQ(nodes.size(), 399 + 5);
}

}  // namespace
}  // namespace holdfast::core
