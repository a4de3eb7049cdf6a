#include "node/guest/failed_puts.h"

#include "tests/support/colliding_values.h"

namespace holdfast::core {
namespace {

void check_digests_of_repeats(int step_between_keys) {
  const auto [first, second] = colliding_values(2 * kMostLoggedBytes);
  FailedPuts puts;
  int keys = 0;
  const auto digest_of_put = [&](const std::string& bytes, Status status) {
    Call call{Op::kPut, std::to_string(keys += step_between_keys), Value::copy_of(bytes)};
    puts.on_begun(1, call);
    call.value.note_offered();
    puts.on_ended(1, status);
    return call.value.digest();
  };
  const uint64_t failed = digest_of_put(first, Status::kUnavailable);
  EXPECT_NE(digest_of_put(second, Status::kUnknown), failed);
  EXPECT_EQ(digest_of_put(first, Status::kUnknown), failed);
  EXPECT_EQ(digest_of_put(first, Status::kOk), failed);
  EXPECT_NE(digest_of_put(first, Status::kOk), failed);
}

TEST(FailedPuts, OnlyTheSameBytesGetTheDigestOfAFailedTry) { check_digests_of_repeats(0); }
TEST(FailedPuts, SoTheyDoUnderAnotherKey) { check_digests_of_repeats(1); }

}  // namespace
}  // namespace holdfast::core
