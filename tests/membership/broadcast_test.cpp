#include <gmock/gmock.h>

#include "protocol/membership/council/image_pages.h"
#include "troupe.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

void renew_list(Troupe& job, RangeId range) {
  const RangeState& state = job.view().range(range);
  job.actor(state.holders.front().rank)
      .membership.promote({range, state.generation, state.holders});
}

TEST(Broadcast, AViewCrossesTheNetworkAboutOnceForEachNode) {
  for (const auto& [nodes, ranks_per_node, links] :
       {std::tuple(16U, 8U, 384U), std::tuple(64U, 8U, 100U), std::tuple(8U, 40U, 100U)}) {
    WarmTroupe job(nodes, ranks_per_node, nodes / 4, links);
    const Rank spokesman{3 * ranks_per_node};
    job.set({spokesman}, State::kKilled);
    job.run(1s);
    size_t crossings = 0;
    job.fate = [&](const Letter& letter) {
      const bool crosses =
          job.layout().node_of(letter.from.rank) != job.layout().node_of(letter.to.rank);
      if (crosses && (letter.is<Decided>() || letter.is<ViewUpdate>())) ++crossings;
      return Troupe::Fate::kDeliver;
    };
    const Epoch before = job.view().epoch();
    renew_list(job, {1});
    job.run_until([&] { return job.view().epoch() > before; });
    EXPECT_LT(job.settle({spokesman}), 8ms);
    EXPECT_LE(crossings, nodes + nodes / 8) << nodes << " nodes";
  }
}

TEST(Broadcast, ASilentSpokesmanCostsItsNodeNoTimeout) {
  WarmTroupe job(16, 8, 4);
  const Rank spokesman = job.ranks_where(
      [&](Rank rank) { return rank.value % 8 == 0 && !job.view().is_seated({rank}); })[1];
  job.set({spokesman}, State::kSilent);
  renew_list(job, {1});
  job.run_until([&] { return job.view().epoch() == Epoch{1}; });
  const auto all_have_it = [&] {
    return std::ranges::all_of(job.node_of(spokesman), [&](Rank rank) {
      return rank == spokesman || job.actor(rank).context.view->epoch() >= Epoch{1};
    });
  };
  EXPECT_LT(job.run_until(all_have_it), 120ms);
}

// A rank of a job whose image has several pages misses more changes than one page holds.
class Sleeper : public testing::Test {
 protected:
  Sleeper() {
    job.set({sleeper}, State::kSilent);
    job.settle({sleeper});
  }

  void change_every_list() {
    const Epoch before = job.view().epoch();
    for (RangeId range; range.value < job.layout().size(); range = range.next())
      renew_list(job, range);
    job.run_until([&] { return job.view().epoch() > before; });
    job.run(5ms);
  }

  void expect_return_by_small_messages() {
    size_t largest = 0;
    job.fate = [&](const Letter& letter) {
      if (letter.is<ViewUpdate>()) largest = std::max(largest, encoded_size(letter.envelope));
      return Troupe::Fate::kDeliver;
    };
    job.set({sleeper}, State::kRunning);
    EXPECT_LT(job.settle({}), 1500ms);
    EXPECT_LT(largest, kViewPageBytes + 100);
    job.fate = nullptr;
  }

  Troupe job{64, 8, 16};
  const Rank sleeper{511};
};

TEST_F(Sleeper, GetsTheChangesAPageAtATime) {
  for (int turn = 0; turn < 6; ++turn) change_every_list();
  expect_return_by_small_messages();
  EXPECT_EQ(job.count("view_image_adopted"), 0U);
}

TEST_F(Sleeper, GetsAnImageAPageAtATime) {
  while (job.view().changes_since({0})) change_every_list();
  expect_return_by_small_messages();
  EXPECT_EQ(job.count("view_image_adopted"), 1U);
  EXPECT_GT(job.count("view_page_sent"), 0U);
}

}  // namespace
}  // namespace holdfast::core
