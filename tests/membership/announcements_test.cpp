#include "protocol/membership/view/announcements.h"

#include <gmock/gmock.h>

namespace holdfast::core {
namespace {

TEST(Announcements, NameTheLargestWholeParts) {
  const Layout layout(uniform_sites(9, 2, 3), 0);
  const std::vector<Rank> ranks{{0}, {1}, {2}, {3}, {4}, {5}, {6}, {7}, {8}, {9}, {13}};
  EXPECT_EQ(
      describe_ranks(layout, ranks),
      "domain chassis0 (3 nodes), nodes node3,node4 in chassis1, rank 13 on node6 in chassis2");
}

TEST(Announcements, StayOneShortLineWhateverTheNames) {
  std::vector<Site> sites;
  std::vector<Rank> ranks;
  for (uint32_t node = 0; node < 500; ++node) {
    sites.push_back({"n\n\x1b" + std::to_string(node), ""});
    ranks.push_back({node});
  }
  const std::string text = describe_ranks(Layout(sites, 0), ranks);
  EXPECT_THAT(text, testing::EndsWith("(500 ranks in all)"));
  EXPECT_LT(text.size(), 200U);
  EXPECT_EQ(text.find_first_of("\n\x1b"), std::string::npos);
}

}  // namespace
}  // namespace holdfast::core
