#include "client/recipes/barrier.h"

#include <gtest/gtest.h>

#include "tests/recipes/fake_job.h"

namespace holdfast::core {
namespace {

class JobBarrier : public testing::Test {
 protected:
  // How many ranks it lists, or 0 if it times out.
  size_t arrive(uint32_t rank, Duration timeout = {}) {
    FakeProcess process(job_, Member{{rank}});
    return barrier(process, "b", job_.time + timeout).value_or(std::vector<Rank>{}).size();
  }
  void all_but_the_last_arrive() {
    for (uint32_t rank = 0; rank < kLast; ++rank) EXPECT_EQ(arrive(rank), 0);
  }

  static constexpr uint32_t kLast = FakeJob::kRanks - 1;
  FakeJob job_;
};

TEST_F(JobBarrier, ItOpensForTheLastRankWhateverItsTimeout) {
  all_but_the_last_arrive();
  EXPECT_EQ(arrive(kLast), FakeJob::kRanks);
  EXPECT_EQ(job_.keys_with("").size(), 1);
}

TEST_F(JobBarrier, TheLastRankDoesNotWaitForItsTurnToLook) {
  all_but_the_last_arrive();
  const Time began = job_.time;
  EXPECT_EQ(arrive(kLast, std::chrono::hours(1)), FakeJob::kRanks);
  EXPECT_LT(job_.time - began, std::chrono::milliseconds(300));
}

TEST_F(JobBarrier, AGathererWithAnOldViewWaitsForARankThatIsBack) {
  all_but_the_last_arrive();
  FakeProcess gatherer(job_, Member{});
  job_.change_view({.silent = {Member{{kLast}}}});
  gatherer.old_crew = job_.crew;
  job_.change_view({.resumed = {Member{{kLast}}}});
  ASSERT_TRUE(job_.crew->works({kLast}) && !gatherer.old_crew->works({kLast}));
  EXPECT_FALSE(barrier(gatherer, "b", job_.time + std::chrono::seconds(1)));
  EXPECT_EQ(arrive(kLast), FakeJob::kRanks);
}

TEST_F(JobBarrier, ItOpensForASuspendedRankThatAloneStillWaits) {
  all_but_the_last_arrive();
  job_.change_view({.silent = {Member{{kLast}}}});
  EXPECT_EQ(arrive(kLast, std::chrono::seconds(5)), FakeJob::kRanks);
}

TEST_F(JobBarrier, ItLeavesOneKeyWheneverItOpensInAnothersCall) {
  constexpr uint32_t kRanks = 22;  // Two counters.
  for (int nth = 0; nth < 8; ++nth) {
    job_.table.clear();
    job_.restore(kRanks);
    for (uint32_t rank = 0; rank + 1 < kRanks; ++rank) arrive(rank);
    job_.table.erase(job_.keys_with("awaited").at(0));  // So that the next look writes the hint.
    int calls = 0;
    const auto open = [&] {
      EXPECT_EQ(arrive(kRanks - 1), kRanks);
      return FakeProcess::Fault::kNone;
    };
    FakeProcess poller(job_, Member{{3}});
    poller.at([&](const Call&) { return calls++ == nth; }, open);
    barrier(poller, "b", job_.time);
    open();
    EXPECT_EQ(job_.keys_with("").size(), 1) << nth;
  }
}

TEST_F(JobBarrier, ARankThatHasArrivedNeedsNoRoomToWait) {
  job_.restore(22);
  for (uint32_t rank = 0; rank < 21; ++rank) arrive(rank);
  job_.table.erase(job_.keys_with("awaited").at(0));
  job_.room = 0;
  EXPECT_EQ(status_of([&] { arrive(3); }), Status::kOk);
}

TEST_F(JobBarrier, ARestoredJobCountsNoArrivalOfTheOldOne) {
  all_but_the_last_arrive();
  job_.restore();
  EXPECT_EQ(arrive(kLast, std::chrono::seconds(5)), 0);
  for (uint32_t rank = 0; rank < kLast; ++rank) arrive(rank);
  EXPECT_EQ(arrive(0), FakeJob::kRanks);
  job_.restore();
  EXPECT_EQ(arrive(0, std::chrono::seconds(5)), 0);
}

}  // namespace
}  // namespace holdfast::core
