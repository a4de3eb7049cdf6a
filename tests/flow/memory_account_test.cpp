#include "protocol/flow/memory_account.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

struct Account : testing::Test {
  using Charge = MemoryAccount::Charge;
  using enum MemoryAccount::Use;
  static constexpr uint64_t kUnit = uint64_t{64} << 20;

  Account() {
    account.set_data([this] { return MemoryAccount::Data{16 * kUnit, live}; });
  }
  MemoryAccount account;
  uint64_t live = 8 * kUnit;
};

TEST_F(Account, CachesShareHalfOfTheFreeRoom) {
  Charge first(account, kCached);
  Charge second(account, kCached);
  first.set(first.limit());
  EXPECT_EQ(first.bytes(), 4 * kUnit);
  second.set(second.limit());
  EXPECT_EQ(second.bytes(), 2 * kUnit);
  EXPECT_EQ(first.limit(), 2 * kUnit);
  live = 12 * kUnit;
  EXPECT_EQ(first.limit() + second.limit(), 2 * kUnit);
}

TEST_F(Account, HeldBytesGetWhatDataAndCallsLeaveAndNeverNothing) {
  Charge held(account, kHeld);
  held.set(5 * kUnit);
  {
    Charge calls(account, kUnderWay);
    calls.set(2 * kUnit);
    EXPECT_TRUE(account.holds_too_much());
  }
  EXPECT_EQ(account.room_to_hold(), 2 * kUnit);
  held.set(0);
  live = 20 * kUnit;
  EXPECT_EQ(account.room_to_hold(), kUnit);
}

}  // namespace
}  // namespace holdfast::core
