#include "protocol/membership/council/disputes.h"

#include <gmock/gmock.h>

namespace holdfast::core {
namespace {

using testing::ElementsAre;

// Four chassis of 16 nodes, each with one rank.
class CutPaths : public testing::Test {
 protected:
  void cut(uint32_t accuser, uint32_t suspect) {
    complaints.push_back({{{suspect}}, PathFault::kCut, {{accuser}}, view->epoch()});
  }

  [[nodiscard]] std::vector<uint32_t> suspended() const {
    Change change;
    settle_disputes(complaints, *view, change);
    std::vector<uint32_t> ranks;
    for (const Member who : change.silent) ranks.push_back(who.rank.value);
    return ranks;
  }

  ViewPtr view =
      View::launch(std::make_shared<Layout>(uniform_sites(64, 1, 16), 0), std::vector<Address>(64));
  std::vector<Complaint> complaints;
};

TEST_F(CutPaths, OneCostsTheSuspect) {
  cut(1, 20);
  EXPECT_THAT(suspended(), ElementsAre(20));
}

TEST_F(CutPaths, SeveralOfOneNodeCostThatNode) {
  for (const uint32_t suspect : {20U, 40U, 60U}) cut(1, suspect);
  EXPECT_THAT(suspended(), ElementsAre(1));
}

TEST_F(CutPaths, CostTheEndThatWasLatelySuspended) {
  view = View::advance(View::advance(view, {.silent = {{{1}}}}), {.resumed = {{{1}}}});
  cut(1, 20);
  EXPECT_THAT(suspended(), ElementsAre(1));
}

TEST_F(CutPaths, CostAWholeChassisOnlyIfTheyTouchHalfOfIt) {
  for (uint32_t node = 0; node < 7; ++node) cut(node, 16 + node);
  EXPECT_EQ(suspended().size(), 7U);
  cut(7, 23);
  EXPECT_EQ(suspended().size(), 16U);
}

TEST_F(CutPaths, ThoseThatComeOneAtATimeCostTheNodeThatTheyShare) {
  view = View::advance(view, {.silent = {{{20}}}, .bad_paths = {{{{20}}, {{1}, PathFault::kCut}}}});
  cut(1, 40);
  EXPECT_THAT(suspended(), ElementsAre(1));
}

class LossyPaths : public CutPaths {
 protected:
  void accuse(uint32_t suspect, const std::vector<uint32_t>& accusers) {
    for (const uint32_t accuser : accusers) {
      complaints.push_back({{{suspect}}, PathFault::kLoss, {{accuser}}, view->epoch()});
    }
  }
};

TEST_F(LossyPaths, TwoLossyNodesCannotHaveASoundOneSuspended) {
  accuse(1, {20, 21});
  EXPECT_THAT(suspended(), ElementsAre(1));
  for (const uint32_t lossy : {20U, 21U}) accuse(lossy, {2, 40, 60});
  EXPECT_THAT(suspended(), ElementsAre(20, 21));
}

}  // namespace
}  // namespace holdfast::core
