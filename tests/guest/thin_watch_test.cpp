#include "node/guest/thin_watch.h"

#include <gmock/gmock.h>

#include <set>

#include "protocol/kademlia/layout.h"
#include "protocol/membership/view/crew_image.h"

namespace holdfast::core {
namespace {

using Told = ThinAnswer::Verdict;
using testing::ElementsAre;
using testing::IsEmpty;

TEST(Numbering, IsOneToOneAndPutsStorersFirst) {
  for (uint32_t size = 5; size < 40; ++size) {
    const Numbering numbering{size, 5, 2};
    std::set<Rank> seen;
    for (uint32_t programs = 0; programs < size; ++programs) {
      const Rank rank = numbering.in_store(programs);
      EXPECT_TRUE(rank.value < size && seen.insert(rank).second);
      EXPECT_EQ(numbering.in_program(rank), programs);
      EXPECT_EQ(numbering.is_thin(rank), programs % 5 >= 2);
      EXPECT_EQ(numbering.node_of(numbering.is_thin(rank) ? numbering.home_of(rank) : rank),
                programs / 5);
    }
  }
}

// Storers 0 to 7 on four nodes. The first has thin ranks 8 and 9, at storers 0 and 1.
class ThinWatches : public testing::Test {
 protected:
  static constexpr Numbering kNumbering{16, 4, 2};
  static constexpr Rank kThin{8};

  ThinWatches() {
    const auto layout = std::make_shared<const Layout>(uniform_sites(4, 2, 1), 0);
    view_ = View::launch(layout, std::vector<Address>(8), {1}, false, {}, {},
                         {.numbering = kNumbering});
    for (uint32_t storer = 0; storer < 2; ++storer) {
      watches_.emplace_back(
          Member{{storer}}, std::chrono::seconds(300),
          ThinWatch::Marks{[](uint64_t) { return true; }, [this](uint64_t) { return is_free_; }});
    }
  }

  Told send(size_t storer, ThinBeat& beat) {
    const ThinAnswer answer = watches_[storer].on_beat(*view_, beat, now_);
    if (answer.verdict == Told::kAdmitted) beat.incarnation = answer.incarnation;
    return answer.verdict;
  }
  void apply(const Change& change) { view_ = View::advance(view_, change); }
  void pass(Duration span) {
    for (const Time end = now_ + span; now_ < end; now_ += std::chrono::milliseconds(100)) {
      for (ThinWatch& watch : watches_) {
        std::vector<ThinState> reports = watch.review(*view_, now_);
        if (reports.empty()) continue;
        const std::vector<ThinEnds> ends = take_plain_ends(reports, *view_);
        apply({.thin = reports, .thin_ends = ends});
      }
    }
  }
  void open(size_t storer, ThinBeat& beat) {
    ASSERT_EQ(send(storer, beat), Told::kNotYet);
    pass(std::chrono::milliseconds(100));
    ASSERT_EQ(send(storer, beat), Told::kAdmitted);
  }
  [[nodiscard]] ThinState state() const { return present_state(*view_, kThin); }

  ViewPtr view_;
  std::vector<ThinWatch> watches_;
  Time now_{std::chrono::hours(1)};
  bool is_free_ = false;
  ThinBeat first_{.numbering = kNumbering, .rank = kThin, .nonce = 1};
  ThinBeat second_{.numbering = kNumbering, .rank = kThin, .nonce = 2};
};

TEST_F(ThinWatches, AHealthyRankCostsOneBitAndNoViewOnceItHasOpened) {
  EXPECT_EQ(send(1, first_), Told::kNotYet);
  open(0, first_);
  for (int beats = 0; beats < 10; ++beats) {
    EXPECT_EQ(send(0, first_), Told::kAdmitted);
    EXPECT_EQ(send(0, second_), Told::kNotYet);
    pass(kThinBeatPeriod);
  }
  EXPECT_EQ(view_->epoch().value, 1);
  EXPECT_THAT(view_->thin_states(), IsEmpty());
  EXPECT_THAT(crew_image_of(*view_).thin_ends, IsEmpty());
}

TEST_F(ThinWatches, OnlyAFreeNameProvesAnExit) {
  open(0, first_);
  watches_[0].on_parted(first_, now_);
  pass(2 * kThinSilence);
  EXPECT_EQ(state().standing, Standing::kSilent);
  EXPECT_TRUE(expects_thin_rank_back(*view_, view_->epoch()));
  is_free_ = true;
  pass(kThinBeatPeriod);
  EXPECT_THAT(crew_image_of(*view_).gone, ElementsAre(kThin));
}

TEST_F(ThinWatches, AStorersOwnPauseProvesNothing) {
  open(0, first_);
  pass(kThinBeatPeriod);
  now_ += 10 * kThinSilence;
  pass(kThinBeatPeriod);
  EXPECT_EQ(state().standing, Standing::kUp);
}

TEST_F(ThinWatches, ARestartShutsOutItsPredecessor) {
  open(0, first_);
  pass(2 * kThinSilence);
  EXPECT_EQ(send(0, second_), Told::kNotYet);
  pass(kThinBeatPeriod);
  EXPECT_EQ(send(0, second_), Told::kAdmitted);
  EXPECT_EQ(send(1, first_), Told::kReplaced);
  EXPECT_TRUE(view_->has_replaced(life_of_thin({kThin})));
  EXPECT_FALSE(view_->has_replaced(life_of_thin(state().member)));
}

TEST_F(ThinWatches, AnOldHostCannotUndoAMove) {
  open(0, first_);
  ThinState late = state();
  late.standing = Standing::kSilent;
  ++first_.turn;
  for (int beats = 0; beats < 10; ++beats) {
    send(1, first_);
    pass(kThinBeatPeriod);
  }
  EXPECT_EQ(view_->epoch().value, 2);
  apply({.thin = {late}});
  EXPECT_EQ(state().host, Member{{1}});
  EXPECT_EQ(state().standing, Standing::kUp);
}

TEST_F(ThinWatches, AMateReportsARankThatWentWithItsHost) {
  open(0, first_);
  apply({.dead = {Member{{0}}}});
  pass(kThinSilence - kThinBeatPeriod);
  EXPECT_EQ(state().standing, Standing::kUp);
  pass(2 * kThinBeatPeriod);
  EXPECT_EQ(state().standing, Standing::kSilent);
}

TEST_F(ThinWatches, AMateAwaitsAndAdmitsARankThatHasYetToOpen) {
  apply({.dead = {Member{{0}}}});
  pass(std::chrono::seconds(299));
  EXPECT_EQ(state().standing, Standing::kUp);
  open(1, first_);
  EXPECT_EQ(state().host, Member{{1}});
  EXPECT_EQ(send(1, second_), Told::kNotYet);
}

TEST_F(ThinWatches, AMateGivesUpARankThatNeverOpens) {
  apply({.dead = {Member{{0}}}});
  pass(std::chrono::seconds(301));
  EXPECT_EQ(state().standing, Standing::kSilent);
}

TEST_F(ThinWatches, ALostNodesRanksStayDownWhenAStorerRestarts) {
  apply({.dead = {Member{{0}}, Member{{1}}}});
  Join join{Member{{0}}, view_->next_incarnation({0}), {}, view_->layout().site_of({0}), 7};
  join.exited = true;
  apply({.joins = {join}});
  join.confirmed = true;
  apply({.joins = {join}});
  ASSERT_TRUE(view_->is_up(Rank{0}));
  EXPECT_EQ(state().standing, Standing::kDead);
}

TEST_F(ThinWatches, ALostNodeAddsNoEntry) {
  apply({.dead = {Member{{0}}, Member{{1}}}});
  pass(2 * kThinSilence);
  EXPECT_THAT(view_->thin_states(), IsEmpty());
  EXPECT_THAT(crew_image_of(*view_).dead, ElementsAre(Rank{0}, Rank{1}, Rank{8}, Rank{9}));
}

}  // namespace
}  // namespace holdfast::core
