#include "tests/replication/one_rank.h"

namespace holdfast::core {
namespace {

using Gathering = OneRank;

TEST_F(Gathering, AKeeperIsAskedAgainBeforeItsDenialCounts) {
  const Head head{
      .name = {kSelf, 1}, .size = 200'000, .data_rows = 1, .rows = {{kOther}, {Member{{2}}}}};
  const auto gather = coding.gathers.begin(head, Gather::Purpose::kPrimary, kNever);
  const auto run = [&] {
    while (coding.has_news()) coding.tick();
  };
  for (const uint8_t row : {0, 1, 0, 1}) {
    run();
    ASSERT_EQ(gather->state(), Gather::State::kUnderWay);
    EXPECT_EQ(gather->missing().size(), 0);
    const Ready denial{block_of({head.name, row}), 0, Supply::kGone};
    coding.take(head.rows[row].keeper, denial);
    receiver.on(head.rows[row].keeper, denial);
  }
  run();
  EXPECT_EQ(gather->state(), Gather::State::kFailed);
  EXPECT_EQ(gather->missing().size(), 2);
}

}  // namespace
}  // namespace holdfast::core
