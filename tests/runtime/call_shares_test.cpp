#include <gtest/gtest.h>

#include "node/runtime/pending_calls.h"

namespace holdfast::core {
namespace {

struct SharesOfCalls : testing::Test {
  // Returns the last of them.
  CallId add(const void* guest, int count, Op op = Op::kGet) {
    const auto group = std::make_shared<PendingCalls::Group>(
        PendingCalls::Group{.done = [](size_t, Outcome&&) {}, .guest = guest});
    for (int made = 1; made < count; ++made) calls.add(op, group);
    return calls.add(op, group);
  }

  PendingCalls calls;
  int resident = 0;
  int visitor = 0;
};

TEST_F(SharesOfCalls, ARankAndItsGuestPassAVisitorsBacklog) {
  const CallId flood = add(&visitor, 300);
  EXPECT_TRUE(calls.has_small_share(add(nullptr, 10)));
  EXPECT_TRUE(calls.has_small_share(add(&resident, 10)));
  EXPECT_FALSE(calls.has_small_share(flood));
}

TEST_F(SharesOfCalls, AGuestPassesItsRanksFloodUntilItFloodsToo) {
  EXPECT_FALSE(calls.has_small_share(add(nullptr, 300)));
  EXPECT_TRUE(calls.has_small_share(add(&resident, 10)));
  EXPECT_FALSE(calls.has_small_share(add(&resident, 100)));
}

TEST_F(SharesOfCalls, WaitsAndEndedCallsAreNoFlood) {
  add(&visitor, 300);
  calls.give_up(nullptr, Status::kUnavailable);
  add(&visitor, 300, Op::kWait);
  add(&resident, 1);
  EXPECT_FALSE(calls.has_small_share(add(nullptr, 2)));
}

}  // namespace
}  // namespace holdfast::core
