#include "protocol/transfer/path_limits.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

class PathLimit : public testing::Test {
 protected:
  static constexpr uint32_t kPiece = 1000;
  static constexpr PathLimits::Pull kOne{Member{Rank{1}}, kPiece};
  static constexpr PathLimits::Pull kOther{Member{Rank{2}}, kPiece};

  // Returns how many it could send.
  int send_all(const PathLimits::Pull& pull) {
    int sent = 0;
    for (; sent < 100 && limits_.allows(pull, uint64_t{2} * kPiece, now_); ++sent) {
      limits_.on_sent(pull);
    }
    return sent;
  }

  void answer(const PathLimits::Pull& pull, int count) {
    for (; count > 0; --count) {
      limits_.on_delivered(pull.sender, pull.bytes, now_);
      limits_.on_ended(pull);
    }
  }

  void pass(Duration span) { limits_.forget_idle(now_ += span); }
  void set_round_trip(Duration span) {
    limits_.set_round_trip(span);
    limits_.on_answered({.sender = kOne.sender, .sent = now_ - span}, now_);
  }

 private:
  PathLimits limits_;
  Time now_{seconds(1)};
};

TEST_F(PathLimit, GrowsOnlyForTheSenderThatDelivers) {
  answer(kOne, send_all(kOne));
  EXPECT_EQ(send_all(kOne), 8);
  EXPECT_EQ(send_all(kOther), 2);
}

TEST_F(PathLimit, GrowsNoFurtherThanKeepsThePathBusy) {
  set_round_trip(milliseconds(1));
  int owed = 0;
  for (int step = 0; step < 1000; ++step) {
    const int sent = send_all(kOne);
    answer(kOne, 1);
    pass(milliseconds(1));
    owed += sent - 1;
  }
  EXPECT_GE(owed, 2);
  EXPECT_LE(owed, 6);
}

TEST_F(PathLimit, BeginsAnewAfterAPause) {
  answer(kOne, send_all(kOne));
  answer(kOne, send_all(kOne));
  pass(milliseconds(200));
  EXPECT_EQ(send_all(kOne), 2);
}

TEST_F(PathLimit, CountsWhatASilentSenderStillOwes) {
  send_all(kOne);
  pass(seconds(10));
  EXPECT_EQ(send_all(kOne), 0);
}

TEST_F(PathLimit, EarlyPullsDoNotHoldBackBytesThatAreReady) {
  EXPECT_EQ(send_all({kOne.sender, kPiece, /*is_early=*/true}), 2);
  EXPECT_EQ(send_all(kOne), 2);
}

}  // namespace
}  // namespace holdfast::core
