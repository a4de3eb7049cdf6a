#include "protocol/flow/precedence.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

// A holder that copies 1 MB a second, and origins that would send it calls all the time.
class Yielding : public testing::Test {
 protected:
  static constexpr uint64_t kCopyRate = 1'000'000;
  static constexpr Precedence::Traffic kHeavy{{0}, true, 4000};
  static constexpr Precedence::Traffic kLight{{0}, true, 100};

  Yielding() { holder.on_quickest_answer(milliseconds(1), lateness, now); }

  // The calls' bytes over the copy's, in the second half of the run.
  double share_of_calls(size_t origin_count, Duration round_trip) {
    constexpr int kSteps = 40'000;
    constexpr Duration kStep = milliseconds(1);
    std::vector<Precedence> origins(origin_count);
    uint64_t bytes = 0;
    for (int step = 0; step < kSteps; ++step) {
      now += kStep;
      holder.on_copied(kCopyRate / 1000, now);
      holder.on_quickest_answer(round_trip, lateness, now);
      Precedence& origin = origins[step % origin_count];
      if (origin.ready_at(kHeavy, now) > now) continue;
      origin.on_call(kHeavy, now);
      origin.on_reply(kHeavy, holder.charge(kHeavy.bytes, now), now);
      if (step >= kSteps / 2) bytes += kHeavy.bytes;
    }
    return static_cast<double>(bytes) / (kCopyRate / 1000.0 * kSteps / 2);
  }

  Lateness lateness;
  Time now;
  Precedence holder;
  Precedence::Claim claim{holder};
};

TEST_F(Yielding, AnyNumberOfOriginsSendTheShareTogether) {
  for (const size_t origins : {1, 10, 100}) {
    claim.set(Precedence::Need::kShare);
    EXPECT_NEAR(share_of_calls(origins, milliseconds(40)), 1.0 / 2, 0.05) << origins;
    claim.set(Precedence::Need::kUrgent);
    EXPECT_NEAR(share_of_calls(origins, milliseconds(40)), 1.0 / 16, 0.01) << origins;
  }
}

// The copy is slow for a reason at its other end.
TEST_F(Yielding, CallsDoNotYieldOnALinkWithRoom) {
  claim.set(Precedence::Need::kUrgent);
  EXPECT_EQ(share_of_calls(10, milliseconds(2)), 4);
}

TEST_F(Yielding, CallsDoNotYieldToACopyThatNeedsNothing) {
  EXPECT_EQ(share_of_calls(10, milliseconds(40)), 4);
}

TEST_F(Yielding, ARestHoldsOnlyHeavyCallsOfItsRangeAndKind) {
  Precedence origin;
  origin.on_reply(kLight, seconds(5), now);
  EXPECT_LE(origin.ready_at(kHeavy, now), now);
  origin.on_reply(kHeavy, seconds(5), now);
  EXPECT_GT(origin.ready_at(kHeavy, now + milliseconds(4999)), now + milliseconds(4999));
  EXPECT_LE(origin.ready_at(kLight, now), now);
  EXPECT_LE(origin.ready_at({{1}, true, kHeavy.bytes}, now), now);
  EXPECT_LE(origin.ready_at({kHeavy.range, false, kHeavy.bytes}, now), now);
}

TEST_F(Yielding, ALongRestIsCheckedWhileItHoldsACall) {
  Precedence origin;
  origin.on_reply(kHeavy, seconds(5), now);
  now = origin.ready_at(kHeavy, now);
  EXPECT_LE(now, Time{} + kCallDeadline / 2);
  EXPECT_TRUE(origin.take_checks().empty());
  EXPECT_GT(origin.ready_at(kHeavy, now), now);
  EXPECT_EQ(origin.take_checks().size(), 1);
  origin.on_reply(kLight, {}, now);
  EXPECT_LE(origin.ready_at(kHeavy, now), now);
}

}  // namespace
}  // namespace holdfast::core
