#include "node/runtime/call_burst.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

class Visits : public testing::Test {
 protected:
  // Returns whether the caller polled in any of them.
  bool visit(int times, Duration length, Duration absence = 10us) {
    bool has_polled = false;
    for (; times > 0; --times) {
      burst_.enter(now_ += absence);
      has_polled = has_polled || burst_.is_hurried(now_);
      burst_.leave(now_ += length);
    }
    return has_polled;
  }

  CallBurst burst_;
  Time now_ = Time() + 1h;
};

TEST_F(Visits, OfALoneCallLeaveTheSocketsWatchedHoweverLongItTook) {
  EXPECT_FALSE(visit(100, 300us, /*absence=*/3ms));
  EXPECT_EQ(burst_.linger(), 0s);
  EXPECT_FALSE(visit(1, 10s, /*absence=*/3ms));
  EXPECT_EQ(burst_.linger(), 0s);
}

TEST_F(Visits, OfQuickCallsInARowPoll) {
  EXPECT_TRUE(visit(20, 100us));
  visit(1000, 100us);
  EXPECT_EQ(burst_.linger(), 4ms);
}

TEST_F(Visits, OfAShortBurstPollWhateverCameBeforeTheComputation) {
  visit(10, 20ms);
  visit(1, 500us, /*absence=*/3ms);
  EXPECT_TRUE(visit(2, 500us));
}

TEST_F(Visits, OfABusyCallerPollAgainRightAfterHiccups) {
  visit(1000, 100us);
  visit(2, 20ms);
  EXPECT_EQ(burst_.linger(), 0s);
  EXPECT_TRUE(visit(3, 500us));
}

TEST_F(Visits, OfACallerThatHasSlowedDownStopPolling) {
  visit(100'000, 100us);
  visit(20, 20ms);
  EXPECT_FALSE(visit(6, 1ms));
}

TEST_F(Visits, OfSlowCallsThatEndCloseTogetherDoNotPoll) {
  for (int round = 0; round < 10; ++round) {
    EXPECT_FALSE(visit(1, 20ms));
    EXPECT_FALSE(visit(6, 1ms));
  }
}

TEST_F(Visits, OfSlowCallsInARowLeaveTheBackgroundThreadAsleep) {
  visit(3, 20ms);
  EXPECT_EQ(burst_.linger(), 500us);
  visit(1, 20ms, /*absence=*/1ms);
  EXPECT_EQ(burst_.linger(), 0s);
}

}  // namespace
}  // namespace holdfast::core
