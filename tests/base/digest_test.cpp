#include "base/digest.h"

#include <set>

#include "tests/support/colliding_values.h"

namespace holdfast::core {
namespace {

uint64_t digest_in_job(const std::string& bytes, uint8_t job = 0) {
  Value value = Value::copy_of(bytes);
  name_by_bytes(value, {job});
  EXPECT_TRUE(value.intact());
  return value.digest();
}

TEST(Digest, OnlyTheSameBytesInTheSameJobShareOne) {
  const auto [first, second] = colliding_values(2 * kMostLoggedBytes);
  EXPECT_EQ(digest_in_job(first), digest_in_job(first));
  EXPECT_NE(digest_in_job(first), digest_in_job(second));
  EXPECT_NE(digest_in_job(first), digest_in_job(first, 1));
}

TEST(Digest, EachByteCountsInTheHalfThatIsNoChecksum) {
  const std::string zeros(kMostLoggedBytes + 21, '\0');
  std::set<uint64_t> names = {digest_in_job(zeros) >> 32};
  for (const size_t place : {size_t{0}, size_t{15}, size_t{2047}, size_t{2048},
                             kMostLoggedBytes - 1, size_t{kMostLoggedBytes}, zeros.size() - 1}) {
    EXPECT_TRUE(names.insert(digest_in_job(std::string(zeros).replace(place, 1, "x")) >> 32).second)
        << place;
  }
}

}  // namespace
}  // namespace holdfast::core
