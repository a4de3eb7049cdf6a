#include "client/api/session.h"
#include "client/recipes/crew.h"
#include "tests/support/test_job.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

ViewPtr view_of(std::vector<Site> sites) {
  const auto layout = std::make_shared<const Layout>(std::move(sites), 0);
  return View::launch(layout, std::vector<Address>(layout->size()), {1}, false, {}, {}, {},
                      /*codes_blocks=*/true);
}

TEST(CrewNews, HaveOnlyWhatTheGuestLacks) {
  const ViewPtr view = view_of(uniform_sites(250, 8, 25));
  CrewAnswers answers;
  const Value first = answers.answer(*view, {});
  EXPECT_LT(first.size(), 4000);
  CrewDigests has = decode_value<CrewNews>(first)->digests;
  EXPECT_EQ(answers.answer(*view, encode_value(has)).size(), 0);
  ++has.whole;
  const Value next = answers.answer(*view, encode_value(has));
  EXPECT_TRUE(decode_value<CrewNews>(next).has_value());
  EXPECT_LT(next.size(), 200);
}

TEST(CrewNews, GiveAGuestTheRanksPlacesAndPrices) {
  std::vector<Site> sites = uniform_sites(30, 3, 3);
  std::rotate(sites.begin(), sites.begin() + 1, sites.end());  // One node's ranks are far apart.
  const ViewPtr view = view_of(sites);
  const Crew own(*view);
  const Crew guests(*decode_value<CrewNews>(CrewAnswers().answer(*view, {})));
  for (Rank rank; rank.value < own.size(); rank = rank.next()) {
    EXPECT_EQ(guests.node_of(rank), view->layout().node_of(rank));
    EXPECT_EQ(guests.domain_of({own.job(), true, {rank}}), view->layout().domain_of(rank));
  }
  for (const uint64_t size : {0, 100, 8 << 20}) {
    EXPECT_EQ(guests.price_for(size).ranks, own.price_for(size).ranks);
    EXPECT_EQ(guests.price_for(size).on_each, own.price_for(size).on_each);
  }
  EXPECT_LT(guests.price_for(8 << 20).on_each, 8 << 20);
}

TEST(CrewNews, ShowAGuestADeath) {
  const TestJob job(5);
  Child four(job.config(4));
  std::vector<Opened> opening;
  for (uint32_t rank = 0; rank < 4; ++rank) opening.push_back(job.start(rank));
  Ranks ranks;
  for (Opened& each : opening) ranks.push_back(each.get());
  Session guest(attach({job.dir(), Rank{0}}), nullptr, nullptr, kLong);
  EXPECT_TRUE(guest.client().crew()->is_up({4}));
  four.kill();
  eventually([&] { return !guest.client().crew()->is_up({4}); });
  EXPECT_EQ(guest.down_ranks(), std::vector{Rank{4}});
  EXPECT_EQ(guest.client().crew()->node_of({4}), ranks[0]->layout()->node_of({4}));
}

}  // namespace
}  // namespace holdfast::core
