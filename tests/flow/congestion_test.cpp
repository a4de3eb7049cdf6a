#include "protocol/flow/congestion.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

TEST(Congestion, LearnsFromAFewSlowAnswersButLittleFromOnePausedRank) {
  Congestion congestion;
  const Time start{1h};
  congestion.note(20s, start);
  EXPECT_LE(congestion.peak(start), 150ms);
  for (int answer = 0; answer < 2; ++answer) congestion.note(600ms, start);
  for (int answer = 0; answer < 100; ++answer) congestion.note(1ms, start + 1ms);
  EXPECT_EQ(congestion.peak(start + 1s), 600ms);
  EXPECT_EQ(congestion.peak(start + 2400ms), 300ms);
  EXPECT_EQ(congestion.slack(start + 3200ms), 0ms);
}

TEST(Congestion, AQueueStandsAtThisNodeOnlyIfNoPartnerAnswersPromptly) {
  Congestion congestion;
  Time now{1h};
  const auto rounds = [&](Duration quickest, Duration length) {
    for (const Time end = now + length; now < end; now += 25ms) {
      congestion.note_quickest(quickest, now);
      congestion.note(300ms, now);
    }
  };
  rounds(2ms, 1s);
  EXPECT_EQ(congestion.own_peak(now), 2ms);
  rounds(100ms, 200ms);
  EXPECT_EQ(congestion.standing_queue(now), 0ms);
  rounds(200ms, 300ms);
  EXPECT_EQ(congestion.standing_queue(now), 100ms);
  EXPECT_EQ(congestion.standing_queue(now + 2s), 0ms);
  rounds(2ms, 25ms);
  EXPECT_EQ(congestion.standing_queue(now), 0ms);
}

TEST(Congestion, AStandingQueueIsFollowedAsItGrowsBeyondASecond) {
  Congestion congestion;
  Time now{1h};
  for (Duration round = 50ms; round < 3s; round += round / 4) {
    now += round;
    congestion.note_quickest(round, now);
  }
  EXPECT_GT(congestion.standing_queue(now + 2s), 2s);
}

}  // namespace
}  // namespace holdfast::core
