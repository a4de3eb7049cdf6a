#include "wire/excerpt.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "wire/codec.h"

namespace holdfast::core {
namespace {

// Lists every position that the excerpt names.
std::string naive_excerpt(const Excerpt& excerpt, const std::string& whole) {
  const int64_t size = std::ssize(whole);
  std::vector<int64_t> runs{excerpt.is_from_end ? std::max<int64_t>(size + excerpt.start, 0)
                                                : excerpt.start};
  for (const Excerpt::Axis& axis : excerpt.axes) {
    for (const int64_t run : std::exchange(runs, {})) {
      for (int64_t index = 0; index < axis.count; ++index)
        runs.push_back(run + index * axis.stride);
    }
  }
  std::set<int64_t> named;
  for (const int64_t run : runs) {
    for (int64_t byte = 0; byte < excerpt.run_bytes; ++byte) named.insert(run + byte);
  }
  std::string taken;
  for (int64_t byte = 0; byte < size; ++byte) {
    if (named.contains(byte) || byte >= size - excerpt.tail_bytes) taken += whole[byte];
  }
  return taken;
}

TEST(Excerpt, PiecesCutApartJoinToWhatANaiveTwinTakes) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): a test repeats itself.
  const auto below = [&](int64_t limit) { return static_cast<int64_t>(random() % limit); };
  for (int round = 0; round < 20000; ++round) {
    std::string whole(below(400), 0);
    for (char& byte : whole) byte = static_cast<char>(random());
    Excerpt excerpt{.start = below(300) - 150,
                    .run_bytes = below(10),
                    .tail_bytes = static_cast<uint32_t>(below(2) * below(60)),
                    .is_from_end = below(4) == 0};
    for (int64_t span = excerpt.run_bytes, axes = below(4); span > 0 && axes > 0; --axes) {
      const Excerpt::Axis axis{1 + below(6), span + below(2) * below(20)};
      excerpt.axes.insert(excerpt.axes.begin(), axis);
      span += (axis.count - 1) * axis.stride;
    }
    ASSERT_TRUE(Excerpt::asked_by(encode_value(excerpt)));
    std::string joined;
    for (size_t offset = 0; offset < whole.size();) {
      ASSERT_EQ(excerpt.bytes_before(offset, whole.size()), joined.size());
      const std::string piece = whole.substr(offset, below(round % 2 == 0 ? 30 : 800));
      joined += excerpt.cut(piece, offset, whole.size()).bytes();
      offset += piece.size();
    }
    ASSERT_EQ(joined, naive_excerpt(excerpt, whole)) << round;
    ASSERT_LE(joined.size(), excerpt.most_bytes());
  }
}

TEST(Excerpt, ARangeIsClippedToTheValue) {
  const auto range = [](int64_t offset, uint64_t size) {
    Outcome answer{.value = Value::copy_of("abcdef")};
    const Excerpt excerpt =
        Excerpt::asked_by(encode_value(Excerpt::of_range(offset, size))).value();
    excerpt.apply_to(answer);
    excerpt.apply_to(answer);  // It is not cut twice.
    EXPECT_EQ(whole_size(answer), 6U);
    return std::string(answer.value.bytes());
  };
  EXPECT_EQ(range(1, 2), "bc");
  EXPECT_EQ(range(4, UINT64_MAX), "ef");
  EXPECT_EQ(range(INT64_MAX, UINT64_MAX), "");
  EXPECT_EQ(range(-3, 2), "de");
  EXPECT_EQ(range(-3, UINT64_MAX), "def");
  EXPECT_EQ(range(INT64_MIN, 2), "ab");
  EXPECT_EQ(range(0, 0), "");
}

TEST(Excerpt, OneThatOverlapsItselfOrOverflowsAsksForTheWholeValue) {
  for (const Excerpt& malformed : std::vector<Excerpt>{{0, -1},
                                                       {0, INT64_MAX},
                                                       {INT64_MIN, 1},
                                                       {0, 4, {{2, 3}}},
                                                       {0, 0, {{2, 0}}},
                                                       {0, 1, {{0, 1}}},
                                                       {0, 1, {{2, 4}, {3, 2}}},
                                                       {0, 1, {{INT64_MAX, INT64_MAX}}}}) {
    EXPECT_FALSE(Excerpt::asked_by(encode_value(malformed)));
  }
  EXPECT_FALSE(Excerpt::asked_by(Value::copy_of("x")));
}

}  // namespace
}  // namespace holdfast::core
