#include "protocol/flow/triage.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

Triage::Work work_begun_at(Duration began) {
  return {Time(began), Time(began + kCallDeadline), /*needs=*/50ms, /*ample=*/800ms};
}

TEST(Triage, TriesAllThatHasAChanceUntilSomethingIsLate) {
  const Triage triage;
  EXPECT_TRUE(triage.has_time(work_begun_at(0s), Time(1550ms)));
  EXPECT_FALSE(triage.has_time(work_begun_at(0s), Time(1551ms)));
}

TEST(Triage, AsksForAmpleTimeForAWhileAfterThat) {
  Triage triage;
  triage.on_late(Time(2s));
  EXPECT_FALSE(triage.has_time(work_begun_at(2s), Time(2900ms)));
  EXPECT_TRUE(triage.has_time(work_begun_at(2200ms), Time(2900ms)));
  EXPECT_TRUE(triage.has_time(work_begun_at(2s), Time(2s + kHalfLife)));
}

TEST(Triage, OldWorkGivesWayOnlyToWorkThatHasTime) {
  Triage triage;
  triage.on_late(Time(2s));
  EXPECT_TRUE(triage.gives_way(work_begun_at(1s), work_begun_at(2s), Time(2s)));
  EXPECT_FALSE(triage.gives_way(work_begun_at(1s), work_begun_at(1100ms), Time(2s)));
}

TEST(Triage, NewWorkAlwaysStarts) {
  const Triage triage;
  EXPECT_TRUE(triage.has_time({Time(0s), Time(kCallDeadline), 10s, 10s}, Time(1ms)));
}

}  // namespace
}  // namespace holdfast::core
