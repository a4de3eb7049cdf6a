#include "node/runtime/busy_poller.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

class Yields : public testing::Test {
 protected:
  // Returns whether polling rests afterwards.
  bool yield_for(Duration took) {
    now_ += took;
    judge_.note(took, now_);
    return judge_.is_resting(now_);
  }

  YieldJudge judge_;
  Time now_ = Time() + 1h;
};

TEST_F(Yields, CostLittleBesideAComputingThread) {
  const Time start = now_;
  Duration polled{};
  while (now_ < start + 10s) {
    if (judge_.is_resting(now_)) {
      now_ += 1ms;
      continue;
    }
    // Some kernels return at once from most yields, until the other thread is due.
    for (int quick = 0; quick < 20; ++quick) yield_for(1us);
    yield_for(3ms);
    polled += 3ms;
  }
  EXPECT_LT(polled, 250ms);
}

TEST_F(Yields, GoOnBesideABusyRank) {
  for (int turn = 0; turn < 1000; ++turn) {
    ASSERT_FALSE(yield_for(turn % 3 == 0 ? 300us : 1200us));
  }
}

TEST_F(Yields, GoOnAfterOneLongStop) { EXPECT_FALSE(yield_for(5s)); }

TEST_F(Yields, ResumeOnceTheComputationHasEnded) {
  while (!yield_for(3ms)) continue;
  now_ += 1s;
  for (int quick = 0; quick < 1000; ++quick) ASSERT_FALSE(yield_for(2us));
  EXPECT_FALSE(yield_for(3ms));
}

}  // namespace
}  // namespace holdfast::core
