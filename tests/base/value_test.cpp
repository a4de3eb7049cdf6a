#include "base/value.h"

#include <gtest/gtest.h>
#include <xxhash.h>

#include <thread>

#include "base/checksum.h"
#include "tests/wire/random_item.h"

namespace holdfast::core {
namespace {

TEST(Value, AForkedChildDropsWhatWasStoredUnlessTheUserWasLentIt) {
  const std::string bytes(4 * kLargeValueBytes, 'x');
  const Value plain = Value::copy_of(bytes);
  const Value stored = Value::copy_of(bytes);
  const Value lent = Value::copy_of(bytes);
  Value::copy_of(bytes).note_stored();  // It is gone by the fork.
  stored.note_stored();
  lent.note_stored();
  lent.slice(1, 2).note_lent();
  EXPECT_EXIT(_exit(plain.intact() && lent.intact() && !stored.intact() ? 0 : 1),
              testing::ExitedWithCode(0), "");
  EXPECT_TRUE(stored.intact());
}

TEST(Checksum, IsPlainXxh3WholeOrInPieces) {
  const std::string bytes = RandomItems(1).bytes(5'000);
  for (size_t size = 0; size <= bytes.size(); size += 1 + size / 16) {
    const std::string_view whole(bytes.data(), size);
    RunningHash pieces;
    pieces.add(whole.substr(0, size / 3));
    pieces.add(whole.substr(size / 3));
    EXPECT_EQ(hash_of(whole), XXH3_64bits(whole.data(), size));
    EXPECT_EQ(pieces.result(), hash_of(whole));
  }
}

TEST(Value, KeepsItsBytesAndNoticesDamage) {
  for (const size_t size :
       {size_t{1}, kLargeValueBytes - 1, kLargeValueBytes, 2 * kCacheStepBytes + 1}) {
    const std::string bytes = RandomItems(size).bytes(size);
    Value value = Value::copy_of(bytes);
    EXPECT_TRUE(value.bytes() == bytes);
    EXPECT_TRUE(value.intact());
    value.writable().back() ^= 1;
    EXPECT_FALSE(value.intact());
  }
  EXPECT_TRUE(Value().intact());
  EXPECT_FALSE(Value::uninitialized(0, 1).intact());
}

TEST(Value, LivesAsLongAsAnyThreadHoldsACopy) {
  Value value = Value::copy_of(std::string(kLargeValueBytes, 'v'));
  std::vector<std::jthread> threads;
  for (int thread = 0; thread < 4; ++thread) {
    threads.emplace_back([value] {
      for (int round = 0; round < 1'000; ++round) {
        const Value other = Value::copy_of(std::string(kLargeValueBytes, 'o'));
        ASSERT_TRUE(Value(value).intact() && other.intact());
      }
    });
  }
  value = Value();
}

}  // namespace
}  // namespace holdfast::core
