#include "wire/codec.h"

#include <gtest/gtest.h>

#include "any_input.h"
#include "random_item.h"

namespace holdfast::core {
namespace {

using namespace std::string_literals;

struct Nothing {
  bool operator==(const Nothing&) const = default;
  HOLDFAST_FIELDS()
};

struct EveryShape {
  bool flag = false;
  uint8_t byte = 0;
  uint16_t small = 0;
  int32_t medium = 0;
  int64_t wide = 0;
  Standing standing = Standing::kUp;
  Duration duration{};
  std::optional<std::string> text;
  std::vector<std::pair<Member, Address>> pairs;
  Members members;
  std::variant<Nothing, Change, uint64_t> choice;
  bool operator==(const EveryShape&) const = default;
  HOLDFAST_FIELDS(flag, byte, small, medium, wide, standing, duration, text, pairs, members, choice)
};

TEST(Codec, ReturnsWhatWasEncoded) {
  RandomItems random(1);
  for (int round = 0; round < 5'000; ++round) {
    const auto item = random.make<EveryShape>();
    ASSERT_EQ(decode<EveryShape>(encode(item)), item);
    ASSERT_EQ(decode_value<EveryShape>(encode_value(item)), item);
    ASSERT_TRUE(encode_value(item).intact());
  }
  for (const int64_t number : {INT64_MIN, int64_t{-1}, INT64_MAX}) {
    EXPECT_EQ(decode<int64_t>(encode(number)), number);
  }
  EXPECT_EQ(decode<uint64_t>(encode(UINT64_MAX)), UINT64_MAX);
}

TEST(Codec, RefusesEveryTruncationAndTrailingBytes) {
  RandomItems random(2);
  for (int round = 0; round < 200; ++round) {
    const std::string bytes = encode(random.make<EveryShape>());
    for (size_t size = 0; size < bytes.size(); ++size) {
      ASSERT_FALSE(decode<EveryShape>(bytes.substr(0, size)));
    }
    ASSERT_FALSE(decode<EveryShape>(bytes + '\0'));
  }
}

TEST(Codec, RefusesNumbersOutOfRange) {
  EXPECT_FALSE(decode<bool>("\x02"));
  EXPECT_FALSE(decode<Standing>("\x03"));
  EXPECT_FALSE(decode<uint16_t>(encode(uint32_t{65'536})));
  EXPECT_FALSE(decode<int32_t>(encode(int64_t{1} << 31)));
  EXPECT_FALSE(decode<uint64_t>(std::string(9, '\xff') + '\x02'));
  EXPECT_FALSE(decode<uint64_t>("\x80\x00"s));
  EXPECT_FALSE((decode<std::variant<Nothing, bool>>("\x02")));
}

TEST(Codec, RefusesLengthsThatTheInputCannotHold) {
  const std::string huge = encode(uint64_t{1} << 60) + "abcdefgh";
  EXPECT_FALSE(decode<std::string>(huge));
  EXPECT_FALSE(decode<Value>(huge));
  EXPECT_FALSE(decode<std::vector<Item>>(huge));
}

TEST(Codec, RefusesAValueThatFailsItsChecksum) {
  std::string bytes = encode(Value::copy_of("payload"));
  EXPECT_EQ(decode<Value>(bytes)->bytes(), "payload");
  bytes.back() ^= 1;
  EXPECT_FALSE(decode<Value>(bytes));
}

TEST(Codec, CountsAHollowValueAtItsFullSize) {
  EXPECT_EQ(encoded_size(Value::hollow("head", 100'000)),
            encode(Value::copy_of(std::string(100'000, 'x'))).size());
}

TEST(Codec, SurvivesMutatedMessagesAndStreams) {
  RandomItems random(3);
  size_t still_valid = 0;
  for (int round = 0; round < 2'000; ++round) {
    const auto envelope = random.make<Envelope>();
    FrameWriter writer;
    writer.push(envelope);
    for (std::string bytes : {encode(envelope), drain(writer)}) {
      for (int mutation = 0; mutation < 8; ++mutation) {
        ASSERT_TRUE(wire_holds_for(bytes)) << "round " << round;
        const size_t removed = random.below(3);
        const size_t place = random.below(std::min<size_t>(bytes.size(), 200) + 1);
        bytes.replace(place, removed, random.bytes(mutation < 4 ? removed : random.below(4)));
        still_valid += decode<Envelope>(bytes).has_value() ? 1 : 0;
      }
    }
  }
  EXPECT_GT(still_valid, 500) << "the mutations no longer get past the first checks";
}

}  // namespace
}  // namespace holdfast::core
