#include "wire/value.h"

#include <gtest/gtest.h>

#include <thread>

#include "random_item.h"
#include "wire/checksum.h"

namespace holdfast::core {
namespace {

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
