#include "testing/harness/chaos/worker/schedule.h"

#include <gtest/gtest.h>

#include "testing/harness/checker/timeliness.h"
#include "testing/harness/faults/director.h"

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;

Schedule::Fate fate_of(Schedule::Kind kind, Duration late, bool is_healthy) {
  Schedule schedule({});
  bool has_acted = false;
  schedule.every(kind, 1min, 1s, [&](Time) { has_acted = true; });
  const Schedule::Fate fate = schedule.take_next(Time(1s + late), [&](Time) { return is_healthy; });
  EXPECT_EQ(has_acted, fate == Schedule::Fate::kDone);
  EXPECT_EQ(schedule.next_due(), Time(61s));
  return fate;
}

TEST(Schedule, AHealthyRankThatIsLateDropsAndCountsOnlySmallCalls) {
  using enum Schedule::Kind;
  EXPECT_EQ(fate_of(kSmallCall, 900ms, true), Schedule::Fate::kDone);
  EXPECT_EQ(fate_of(kSmallCall, 1100ms, true), Schedule::Fate::kUnserved);
  EXPECT_EQ(fate_of(kOther, 20s, true), Schedule::Fate::kDone);
  for (const auto kind : {kSmallCall, kOther}) {
    EXPECT_EQ(fate_of(kind, 20s, false), Schedule::Fate::kExcused);
  }
}

TEST(Schedule, ASlowRankIsHeldToTheDeadlineAndAPausedOneIsNot) {
  for (const std::string kind : {"slow", "pause"}) {
    const PlannedFault planned{.fault = parse_fault(kind + ":rank=1@1+20"), .ranks = {{1}}};
    const std::vector incidents{planned.incident({})};
    const IncidentIndex index(incidents, 3s);
    EXPECT_FALSE(index.is_healthy({1}, Time(5s), Time(8s)));
    EXPECT_EQ(index.may_have_stopped({1}, Time(5s), Time(8s)), kind == "pause");
    EXPECT_EQ(index.time_running({1}, Time(5s), Time(8s)), kind == "pause" ? 0s : 3s);
  }
}

}  // namespace
}  // namespace holdfast::harness
