#include "wire/frame.h"

#include <gtest/gtest.h>

#include "any_input.h"
#include "random_item.h"

namespace holdfast::core {
namespace {

std::string frame_of(const Call& call) {
  FrameWriter writer;
  writer.push(call);
  return drain(writer);
}

TEST(Frame, DeliversEverythingInOrderHoweverTheStreamIsCut) {
  RandomItems random(1);
  FrameWriter writer;
  FrameReader<Envelope> reader;
  std::vector<Envelope> sent;
  std::vector<Envelope> received;
  while (sent.size() < 3'000) {
    for (size_t burst = random.below(8); burst > 0; --burst) {
      ASSERT_TRUE(writer.push(sent.emplace_back(random.make<Envelope>())));
    }
    const std::string bytes = drain(writer, size_t{1} << random.below(18));
    ASSERT_TRUE(feed(reader, bytes, size_t{1} << random.below(17), received));
  }
  ASSERT_TRUE(feed(reader, drain(writer), 4096, received));
  EXPECT_FALSE(reader.mid_frame());
  EXPECT_TRUE(encode(received) == encode(sent));
}

TEST(Frame, FramesThatGoAheadPassOthersWholeAndKeepTheirOwnOrder) {
  RandomItems random(3);
  FrameWriter writer;
  FrameReader<Call> reader;
  std::vector<Call> received;
  for (uint64_t number = 0; number < 3'000; ++number) {
    const Call call{.value = Value::copy_of(random.bytes(size_t{1} << random.below(17))),
                    .argument = number};
    ASSERT_TRUE(number % 3 == 0 ? writer.push_ahead(call) : writer.push(call));
    ASSERT_TRUE(feed(reader, drain(writer, size_t{1} << random.below(17)), 4096, received));
  }
  ASSERT_TRUE(feed(reader, drain(writer), 4096, received));

  ASSERT_EQ(received.size(), 3'000);
  EXPECT_FALSE(std::ranges::is_sorted(received, {}, &Call::argument));
  const auto others = std::ranges::stable_partition(
      received, [](const Call& call) { return call.argument % 3 == 0; });
  EXPECT_TRUE(std::ranges::is_sorted(received.begin(), others.begin(), {}, &Call::argument));
  EXPECT_TRUE(std::ranges::is_sorted(others, {}, &Call::argument));
}

TEST(Frame, NeitherSideCopiesALargeValue) {
  const Call call{.value = Value::copy_of(RandomItems(2).bytes(3 * kCacheStepBytes + 5))};
  FrameWriter writer;
  writer.push(call);
  std::array<iovec, 4> pieces{};
  ASSERT_EQ(writer.gather(pieces), 2);
  EXPECT_EQ(pieces[1].iov_base, call.value.bytes().data());

  FrameReader<Call> reader;
  std::vector<Call> received;
  ASSERT_TRUE(feed(reader, drain(writer, pieces[0].iov_len), 100, received));
  const char* landing = reader.next_buffer({}).data();
  ASSERT_TRUE(feed(reader, drain(writer), 100'000, received));
  ASSERT_EQ(received.size(), 1);
  EXPECT_EQ(received[0].value.bytes().data(), landing);
  EXPECT_TRUE(received[0].value.bytes() == call.value.bytes());
}

TEST(Frame, NoChangedByteIsDelivered) {
  for (const size_t size : {size_t{10}, kLargeValueBytes}) {
    const std::string good =
        frame_of({.key = "key", .value = Value::copy_of(std::string(size, 'v'))});
    for (size_t place = 0; place < good.size(); place += place < 64 ? 1 : 997) {
      std::string bad = good;
      bad[place] ^= 0x10;
      FrameReader<Call> reader;
      std::vector<Call> received;
      EXPECT_TRUE(!feed(reader, bad + good, 1000, received) || reader.mid_frame());
      EXPECT_TRUE(received.empty()) << place;
    }
  }
}

TEST(Frame, RefusesAnOversizedFrameFromItsStart) {
  for (const Call& call : {Call{.key = std::string(2'000, 'k')},
                           Call{.value = Value::copy_of(std::string(kLargeValueBytes, 'v'))}}) {
    FrameReader<Call> reader(1'000);
    std::vector<Call> received;
    EXPECT_FALSE(feed(reader, frame_of(call).substr(0, 50), 50, received));
    EXPECT_FALSE(feed(reader, frame_of({}), 50, received)) << "a broken stream stays broken";
  }
  FrameWriter writer;
  EXPECT_FALSE(writer.push(Value::hollow("", kMaxFrameBytes)));
  EXPECT_TRUE(writer.empty());
}

}  // namespace
}  // namespace holdfast::core
