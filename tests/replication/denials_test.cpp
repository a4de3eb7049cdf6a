// What a keeper says when a block would be lost without its row.
#include <gmock/gmock.h>

#include "tests/replication/one_rank.h"

namespace holdfast::core {
namespace {

class MissedRow : public OneRank {
 protected:
  static constexpr FragmentName kName{{kOther, 1}, 2};

  MissedRow() {
    coding.set_room([](bool) { return uint64_t{1} << 20; });
  }

  void deliver() {
    const Value bytes = Value::copy_of("a fragment");
    coding.on(kOther, Keep{.name = kName, .size = 10, .kept = 10, .bytes = bytes});
  }
  // This rank is also the primary.
  std::vector<FragmentName> ask() {
    coding.on(kSelf, Drop{.missed = {kName.stripe}});
    coding.tick();
    return std::get<Inventory>(coding.take_own().at(0)).names;
  }
};

TEST_F(MissedRow, IsListedIfItHasArrivedSinceItWasDenied) {
  deliver();
  EXPECT_THAT(ask(), testing::ElementsAre(kName));
}

TEST_F(MissedRow, IsOtherwiseNeverStored) {
  EXPECT_THAT(ask(), testing::ElementsAre(FragmentName{kName.stripe, kRenouncedRow}));
  deliver();
  EXPECT_EQ(coding.keeper.find(kName), nullptr);
  coding.on(kSelf, Drop{.names = {kName.stripe}});
  EXPECT_TRUE(coding.keeper.fragments().empty());
  EXPECT_EQ(coding.keeper.memory_bytes(), 0);
}

}  // namespace
}  // namespace holdfast::core
