#include "protocol/membership/council/requests.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

TEST(Requests, APromotionTurnsUrgentOnceItsLearnerIsSuspended) {
  const auto layout = std::make_shared<Layout>(uniform_sites(16, 1, 4), 0);
  const ViewPtr view = View::launch(layout, std::vector<Address>(layout->size()));
  Promotion promotion{{0}, view->range({0}).generation, view->range({0}).holders};
  Member learner;
  while (std::ranges::count(promotion.holders, learner) > 0) learner.rank = learner.rank.next();
  promotion.holders.back() = learner;
  EXPECT_FALSE(is_urgent(promotion, *view));

  const ViewPtr next = View::advance(view, {.silent = {learner}});
  ASSERT_EQ(next->range({0}), view->range({0}));
  EXPECT_TRUE(is_urgent(promotion, *next));
}

TEST(Requests, AViewThatSuspendsHasRoomForOrdinaryPromotions) {
  const auto layout = std::make_shared<Layout>(uniform_sites(16, 1, 4), 0);
  const ViewPtr view = View::launch(layout, std::vector<Address>(layout->size()));
  const Promotion promotion{{0}, view->range({0}).generation, view->range({0}).holders};
  const Change change = change_for(
      {.accusations = {{.suspect = {{9}}, .accuser = {{8}}}}, .promotions = {promotion}}, *view);
  EXPECT_EQ(change.silent.size(), 1U);
  EXPECT_EQ(change.promotions, std::vector{promotion});
}

}  // namespace
}  // namespace holdfast::core
