#include "protocol/kademlia/budget.h"

#include <gmock/gmock.h>

namespace holdfast::core {
namespace {

TEST(Capacity, OfEqualNodesIsNotCalledUneven) {
  for (uint32_t nodes = 1; nodes <= 40; ++nodes) {
    for (const uint32_t ranks : {1, 3}) {
      const Layout layout(uniform_sites(nodes, ranks, nodes % 3 == 0 ? nodes / 3 : 0), 0);
      std::vector<uint64_t> budgets(layout.size(), uint64_t{256} << 20);
      EXPECT_EQ(describe_capacity(layout, budgets), "") << nodes << " x " << ranks;
      budgets[0] /= 4;
      EXPECT_EQ(describe_capacity(layout, budgets).empty(), layout.size() == 1) << nodes;
    }
  }
}

TEST(Capacity, OfUnevenNodesIsGivenForCodedBlocksToo) {
  const Layout layout(uniform_sites(16, 1, 4), 0);
  std::vector<uint64_t> budgets(layout.size(), uint64_t{440} << 20);
  budgets[0] /= 4;  // 80 MiB of it are for values, of which it has a quarter, or a tenth of each.
  EXPECT_THAT(describe_capacity(layout, budgets, /*codes_blocks=*/true),
              testing::ContainsRegex("about 320.0 MiB.*800.0 MiB if all values are over"));
}

TEST(MemoryNeeds, FollowTheCodeThatIsLeftAfterALoss) {
  const auto needs = [](uint32_t nodes, uint32_t per_domain) {
    const auto bytes = static_cast<double>(nodes);
    return memory_needs(Layout(uniform_sites(nodes, 1, per_domain), 0), {bytes, bytes, 0});
  };
  EXPECT_NEAR(needs(16, 4).mean, 16.0 / 10, 1e-9);
  EXPECT_NEAR(needs(16, 4).after_a_loss, 16.0 / 6, 1e-9);
  EXPECT_NEAR(needs(16, 8).after_a_loss, 8, 1e-9);  // Four whole copies on half of the nodes.
  EXPECT_NEAR(needs(4, 1).mean, 4, 1e-9);
}

}  // namespace
}  // namespace holdfast::core
