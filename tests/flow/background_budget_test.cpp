#include "protocol/flow/background_budget.h"

#include <gtest/gtest.h>

#include <set>
#include <vector>

namespace holdfast::core {
namespace {

class BackgroundTurns : public testing::Test {
 protected:
  using enum BackgroundBudget::Work;
  static constexpr uint32_t kRanks = 1024;

  std::set<uint32_t> admitted(BackgroundBudget::Work work, bool sees_queue) {
    std::set<uint32_t> ranks;
    for (uint32_t rank = 0; rank < kRanks; ++rank) {
      const Time turn = budgets[rank].turn_at({{rank}, kRanks, sees_queue}, work, since, now);
      if (turn == now) ranks.insert(rank);
    }
    return ranks;
  }

  std::vector<BackgroundBudget> budgets{kRanks};
  const Time since{seconds(1000)};
  Time now = since;
};

TEST_F(BackgroundTurns, BeginWithFewRanksAndDoubleWhileThereIsNoQueue) {
  EXPECT_NEAR(admitted(kBlocks, false).size(), kRanks / 128.0, 2);
  now += seconds(7);
  EXPECT_NEAR(admitted(kBlocks, false).size(), kRanks / 2.0, 4);
  now += seconds(1);
  EXPECT_EQ(admitted(kBlocks, false).size(), kRanks);
  EXPECT_NEAR(admitted(kBlocks, true).size(), kRanks / 128.0, 2);
  now += seconds(2);
  EXPECT_NEAR(admitted(kBlocks, false).size(), kRanks / 64.0, 2);
}

TEST_F(BackgroundTurns, ComeToEveryRankThoughAQueueNeverEnds) {
  std::set<uint32_t> all;
  for (; now < since + BackgroundBudget::kRound; now += kHeartbeatPeriod) {
    std::set<uint32_t> ranks = admitted(kMessages, true);
    EXPECT_NEAR(ranks.size(), kRanks / 32.0, 3);
    all.merge(ranks);
  }
  EXPECT_EQ(all.size(), kRanks);
}

TEST_F(BackgroundTurns, GoToBlocksInDangerWhileTheirCrewRepairsNoOther) {
  now += seconds(8);
  EXPECT_EQ(admitted(kBlocksInDanger, true).size(), kRanks);
  for (BackgroundBudget& budget : budgets) budget.on_rewrite_of_other(now);
  EXPECT_NEAR(admitted(kBlocksInDanger, true).size(), kRanks / 128.0, 2);
  // The ranges of a crew that has fallen idle do not all begin at once.
  now += seconds(4);
  EXPECT_NEAR(admitted(kBlocksInDanger, true).size(), kRanks / 128.0, 2);
  now += seconds(4);
  EXPECT_NEAR(admitted(kBlocksInDanger, true).size(), kRanks / 16.0, 3);
  now += seconds(4);
  EXPECT_EQ(admitted(kBlocksInDanger, true).size(), kRanks);
}

}  // namespace
}  // namespace holdfast::core
