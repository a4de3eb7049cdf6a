// The order in which a receiver pulls the blocks that it is offered.
#include "transfer/block_receiver.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

class BlockOrder : public testing::Test, TransferHost {
 protected:
  using Priority = BlockReceiver::Priority;

  void offer(uint64_t number, Priority priority, Duration time_left) {
    constexpr uint32_t kSize = 8 << 20;
    receiver_.fetch({.block = {kSource, number}, .size = kSize, .source = kSource, .ready = kSize},
                    {.priority = priority,
                     .deadline = now_ + time_left,
                     .is_wanted = [] { return true; },
                     .on_arrival = [](const Value&, BlockReceiver::Arrival) {}});
  }

  uint64_t first_pulled() {
    receiver_.tick();
    return pulled_.at(0);
  }

 private:
  static constexpr Member kSource{Rank{1}};

  [[nodiscard]] Member self() const override { return {}; }
  [[nodiscard]] Time now() const override { return now_; }
  void send(Member /*to*/, Message&& message) override {
    if (const auto* pull = std::get_if<Pull>(&std::get<TransferMessage>(message))) {
      pulled_.push_back(pull->block.number);
    }
  }

  Time now_{seconds(1)};
  Lateness lateness_;
  BlockSender sender_{*this};
  BlockReceiver receiver_{*this, sender_, /*sharers=*/1, lateness_, /*seed=*/1};
  std::vector<uint64_t> pulled_;
};

TEST_F(BlockOrder, ABlockThatIsUnderWayElsewherePassesANewOneOfItsAge) {
  offer(1, Priority::kNew, milliseconds(1100));
  offer(2, Priority::kUnderWay, milliseconds(1200));
  EXPECT_EQ(first_pulled(), 2);
}

TEST_F(BlockOrder, ItDoesNotPassOneThatHasWaitedLong) {
  offer(1, Priority::kNew, milliseconds(900));
  offer(2, Priority::kUnderWay, milliseconds(1200));
  EXPECT_EQ(first_pulled(), 1);
}

TEST_F(BlockOrder, OnceABlockHasBeenLateThoseUnderWayGoFirst) {
  offer(1, Priority::kNew, milliseconds(900));
  offer(2, Priority::kUnderWay, milliseconds(1200));
  offer(3, Priority::kNew, {});
  EXPECT_EQ(first_pulled(), 2);
}

}  // namespace
}  // namespace holdfast::core
