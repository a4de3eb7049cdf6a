#include "protocol/membership/view/safety.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

class SafetyOfCodedJob : public testing::Test {
 protected:
  static constexpr uint32_t kSize = 16;

  [[nodiscard]] BlockStats counted(BlockStats blocks = {}) const {
    blocks.counted_ranges = kSize;
    blocks.counted_in = view_->epoch();
    return blocks;
  }
  [[nodiscard]] Safety with(const BlockStats& blocks) const { return Safety(*view_, {}, blocks); }
  void apply(const Change& change) { view_ = View::advance(view_, change); }

  ViewPtr view_ = View::launch(std::make_shared<Layout>(uniform_sites(kSize, 1, 4), 0),
                               std::vector<Address>(kSize), {1}, false, {}, {}, {}, true);
};

TEST_F(SafetyOfCodedJob, BlocksDecideThoughEveryRangeIsWhole) {
  EXPECT_EQ(with(counted()).state(), Safety::State::kSafe);
  EXPECT_TRUE(with(counted()).is_repaired());
  EXPECT_FALSE(with(counted({.unsafe = 1})).is_repaired());
  EXPECT_FALSE(with(counted({.unsafe = 1, .out_of_reach = 1})).is_usable());
  EXPECT_TRUE(with(counted({.lost = 1})).is_any_lost());
}

TEST_F(SafetyOfCodedJob, AThinBlockIsNotSafeButHoldsNoLauncherUp) {
  EXPECT_EQ(with(counted({.thin = 1})).state(), Safety::State::kDegraded);
  EXPECT_TRUE(with(counted({.thin = 1})).is_repaired());
}

TEST_F(SafetyOfCodedJob, ASilentPrimaryMayHaveBlocks) {
  BlockStats blocks = counted();
  --blocks.counted_ranges;
  EXPECT_EQ(with(blocks).state(), Safety::State::kDegraded);
  EXPECT_FALSE(with(blocks).can_lose({}));
  EXPECT_FALSE(with(blocks).is_repaired());
  EXPECT_FALSE(with(blocks).is_any_lost());
}

TEST_F(SafetyOfCodedJob, ACountFromBeforeASuspensionLetsNobodyGo) {
  const BlockStats before = counted();
  apply({.silent = {{{3}}}});
  EXPECT_FALSE(with(before).can_lose({}));
  EXPECT_TRUE(with(counted()).can_lose({}));
}

TEST_F(SafetyOfCodedJob, KeepersCanGoOnlyWhileFragmentsAreSpare) {
  const BlockStats blocks = counted({.fewest_spare = 1});
  const std::vector<Member> two{{{0}}, {{1}}};
  EXPECT_TRUE(with(blocks).can_lose(std::span(two).first(1)));
  EXPECT_FALSE(with(blocks).can_lose(two));
  std::vector<bool> answered(kSize, true);
  answered[1] = false;
  EXPECT_FALSE(Safety(*view_, answered, blocks).can_lose(std::span(two).first(1)));
}

TEST_F(SafetyOfCodedJob, BlocksOutOfReachAreLostOnlyIfNoKeeperCanReturn) {
  apply({.silent = {{{3}}, {{7}}}});
  const Safety safety = with(counted({.unsafe = 1, .out_of_reach = 1}));
  EXPECT_FALSE(safety.can_lose({}));
  EXPECT_FALSE(safety.is_any_lost(std::vector<Rank>{{3}}));
  EXPECT_TRUE(safety.is_any_lost(std::vector<Rank>{{3}, {7}}));
}

}  // namespace
}  // namespace holdfast::core
