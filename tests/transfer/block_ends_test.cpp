// The order in which a receiver pulls blocks, and how long their sender keeps them.
#include "protocol/transfer/block_receiver.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

class BlockEnds : public testing::Test, TransferHost {
 protected:
  using Priority = BlockReceiver::Priority;

  void offer(uint64_t number, Priority priority, Duration time_left, Member from = kSource) {
    constexpr uint32_t kSize = 8 << 20;
    receiver_.fetch({.block = {from, number}, .size = kSize, .source = from, .ready = kSize},
                    {.priority = priority,
                     .deadline = now_ + time_left,
                     .is_wanted = [] { return true; },
                     .on_arrival = [](const Value&, BlockReceiver::Arrival) {}});
  }

  // Returns the rank that is asked for the next piece.
  Member offer_part(Member from, uint32_t ready) {
    receiver_.fetch({.block = {kSource, 1}, .size = 8 << 20, .source = from, .ready = ready},
                    {.is_wanted = [] { return true; },
                     .on_arrival = [](const Value&, BlockReceiver::Arrival) {}});
    receiver_.tick();
    return pulled_from_;
  }

  uint64_t first_pulled() {
    receiver_.tick();
    return pulled_.at(0);
  }

  uint64_t last_pulled_after(Duration span) {
    now_ += span;
    receiver_.tick();
    return pulled_.back();
  }

  // The source has none of it, and says so whenever it is asked. Returns how the block ended.
  std::optional<BlockReceiver::Arrival> await_idle_source(Duration span) {
    const auto ending = std::make_shared<std::optional<BlockReceiver::Arrival>>();
    const BlockId id{Member{Rank{2}}, 1};
    receiver_.fetch(
        {.block = id, .size = 8 << 20, .source = kSource},
        {.is_wanted = [] { return true; },
         .on_arrival = [=](const Value&, BlockReceiver::Arrival how) { *ending = how; }});
    for (const Time end = now_ + span; now_ < end; now_ += milliseconds(100)) {
      receiver_.on(kSource, Ready{id, 0, Supply::kInterrupted});
      receiver_.tick();
    }
    return *ending;
  }

  BlockSender& sender() { return sender_; }

  static constexpr Member kSource{Rank{1}};

 private:
  [[nodiscard]] Member self() const override { return {}; }
  [[nodiscard]] Time now() const override { return now_; }
  void send(Member to, Message&& message) override {
    if (const auto* pull = std::get_if<Pull>(&std::get<TransferMessage>(message))) {
      pulled_.push_back(pull->block.number);
      pulled_from_ = to;
    }
  }

  Time now_{seconds(1)};
  Lateness lateness_;
  BlockSender sender_{*this};
  BlockReceiver receiver_{*this, sender_, /*sharers=*/1, lateness_, /*seed=*/1};
  std::vector<uint64_t> pulled_;
  Member pulled_from_;
};

TEST_F(BlockEnds, ABlockThatIsUnderWayElsewherePassesANewOneOfItsAge) {
  offer(1, Priority::kNew, milliseconds(1100));
  offer(2, Priority::kUnderWay, milliseconds(1200));
  EXPECT_EQ(first_pulled(), 2);
}

TEST_F(BlockEnds, ItDoesNotPassOneThatHasWaitedLong) {
  offer(1, Priority::kNew, milliseconds(900));
  offer(2, Priority::kUnderWay, milliseconds(1200));
  EXPECT_EQ(first_pulled(), 1);
}

TEST_F(BlockEnds, ABlockWhoseSourceAnswersButNeverHasMoreIsGivenUp) {
  EXPECT_EQ(await_idle_source(seconds(5)), BlockReceiver::Arrival::kLost);
}

// It may have kept its bytes from an earlier try, and be waiting for the rest from this rank.
TEST_F(BlockEnds, ASourceThatIsOnlyAheadDoesNotReplaceOneThatDelivers) {
  const Member other{Rank{2}};
  offer_part(kSource, 0);
  EXPECT_EQ(offer_part(other, (8 << 20) - 1), kSource);
  EXPECT_EQ(offer_part(other, 8 << 20), other);
}

TEST_F(BlockEnds, TheReleaseOfAForgottenOfferDoesNotEndALaterOne) {
  const BlockId id{kSource, 1};
  const Member next{Rank{2}};
  const Value value = Value::copy_of(std::string(2 * kMostLoggedBytes, 'x'));
  const auto begin_and_offer = [&] {
    sender().on_expected(id);
    sender().on_filling(id, value);
    return sender().offer(next, value);
  };
  const BlockHandle first = begin_and_offer();
  sender().on_abandoned(id, /*may_resume=*/true);
  const BlockHandle second = begin_and_offer();
  sender().on(next, Release{id, first.series, 1});
  EXPECT_TRUE(sender().is_awaited(id));
  sender().on(next, Release{id, second.series, 1});
  EXPECT_FALSE(sender().is_awaited(id));
}

// This rank's own source may be the earlier reader.
TEST_F(BlockEnds, AReaderServesOnlyThoseThatWereReferredAfterIt) {
  uint64_t number = 0;
  for (const bool asks_first : {false, true}) {
    for (const uint32_t referral : {4, 6}) {
      const Pull pull{.block = {kSource, ++number}, .referral = referral};
      if (asks_first) sender().on(Member{Rank{2}}, pull);
      sender().on_expected(pull.block, /*referral=*/5);
      if (!asks_first) sender().on(Member{Rank{2}}, pull);
      EXPECT_EQ(sender().is_awaited(pull.block), referral == 6) << asks_first;
    }
  }
}

TEST_F(BlockEnds, ARanksSilentProcessDoesNotHoldUpTheBlocksOfItsNextOne) {
  offer(1, Priority::kNew, seconds(10));
  ASSERT_EQ(first_pulled(), 1);
  offer(2, Priority::kNew, seconds(1), {kSource.rank, kSource.incarnation.next()});
  EXPECT_EQ(last_pulled_after(milliseconds(700)), 2);
}

}  // namespace
}  // namespace holdfast::core
