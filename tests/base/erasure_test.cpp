#include "base/erasure.h"

#include <gtest/gtest.h>
#include <isa-l/erasure_code.h>

#include <algorithm>
#include <bit>
#include <numeric>
#include <random>

#include "base/row_sums.h"

namespace holdfast::core {
namespace {

Value noise_of(size_t size, uint64_t seed = 1) {
  std::mt19937_64 random(seed);
  return Value::written_by(size, [&](char* out) {
    std::generate_n(out, size, [&] { return static_cast<char>(random()); });
  });
}

std::vector<Value> rows_of(const Value& value, Code code) {
  return FragmentEncoder(value, code).finish();
}

// Bit n of `mask` picks row n.
std::vector<Fragment> picked(const std::vector<Value>& rows, uint32_t mask) {
  std::vector<Fragment> fragments;
  for (size_t row = 0; row < rows.size(); ++row) {
    if ((mask >> row & 1) != 0) fragments.push_back({static_cast<uint8_t>(row), rows[row]});
  }
  return fragments;
}

std::optional<Value> decoded(std::vector<Fragment> fragments, Code code, const Value& like) {
  return FragmentDecoder(std::move(fragments), code.data, like.size(), like.checksum()).finish();
}

// A large value's digest is drawn anew above its checksum. A hollow or small one has nothing drawn.
bool has_right_digest(const Value& back, const Value& value) {
  if (value.digest() >> 32 == 0) return back.digest() == value.digest();
  return back.digest() >> 63 == 1 && static_cast<uint32_t>(back.digest()) == value.checksum() &&
         back.digest() != value.digest();
}

bool gives_back(const Value& value, std::vector<Fragment> fragments, Code code) {
  const std::optional<Value> back = decoded(std::move(fragments), code, value);
  return back && back->size() == value.size() && back->bytes() == value.bytes() &&
         back->checksum() == value.checksum() && has_right_digest(*back, value);
}

TEST(Erasure, EverySetOfRowsDecodes) {
  for (const Code code : {Code{2, 3}, {4, 4}, {6, 6}, {7, 5}, {7, 9}, {8, 8}, {10, 6}, {12, 4}}) {
    const Value value = noise_of(size_t{64} * code.data - 1);
    const std::vector<Value> rows = rows_of(value, code);
    for (uint32_t mask = 0; mask < 1U << code.rows(); ++mask) {
      if (std::popcount(mask) != int{code.data}) continue;
      ASSERT_TRUE(gives_back(value, picked(rows, mask), code)) << int{code.data} << " " << mask;
    }
  }
}

TEST(Erasure, RandomRowsOfEveryWidthDecode) {
  std::mt19937 random(1);
  for (uint32_t data = 1; data <= kMostDataRows; ++data) {
    const Code code{static_cast<uint8_t>(data), static_cast<uint8_t>(kMostRows - data)};
    const Value value = noise_of(2000);
    std::vector<Fragment> all = picked(rows_of(value, code), ~0U);
    for (int draw = 0; draw < 300; ++draw) {
      std::ranges::shuffle(all, random);
      ASSERT_TRUE(gives_back(value, {all.begin(), all.begin() + data}, code)) << data;
    }
  }
}

// Every square part of a Cauchy matrix can be inverted, which covers the sets that are not tried.
TEST(Erasure, ParityIsThatOfACauchyMatrix) {
  for (uint32_t data = 1; data <= kMostDataRows; ++data) {
    const std::vector<Value> rows = rows_of(
        noise_of(2000), {static_cast<uint8_t>(data), static_cast<uint8_t>(kMostRows - data)});
    std::vector<uint8_t> matrix(size_t{kMostRows} * data);
    gf_gen_cauchy1_matrix(matrix.data(), kMostRows, static_cast<int>(data));
    for (uint32_t row = 0; row < kMostRows; ++row) {
      for (size_t at = 0; at < rows[row].size(); ++at) {
        uint8_t sum = 0;
        for (uint32_t i = 0; i < data; ++i) {
          sum ^= gf_mul(matrix[row * data + i], rows[i].bytes()[at]);
        }
        ASSERT_EQ(static_cast<uint8_t>(rows[row].bytes()[at]), sum);
      }
    }
  }
}

TEST(Erasure, EveryKernelGivesTheSumsOfProducts) {
  constexpr size_t kSources = 16;
  constexpr size_t kSize = 3 * 64 + 37;
  const Value noise = noise_of(kSources * kSize);
  std::vector<const uint8_t*> sources(kSources);
  for (size_t row = 0; row < kSources; ++row) {
    sources[row] = reinterpret_cast<const uint8_t*>(noise.bytes().data()) + row * kSize;
  }
  for (size_t count = 1; count <= 19; ++count) {
    std::vector<FactorTable> factors;
    std::vector<uint8_t> expected(count * kSize);
    for (size_t each = 0; each < count * kSources; ++each) {
      const auto factor = static_cast<uint8_t>(each);
      factors.emplace_back(factor);
      for (size_t at = 0; at < kSize; ++at) {
        expected[each / kSources * kSize + at] ^= gf_mul(factor, sources[each % kSources][at]);
      }
    }
    for (const SumKernel kernel : {SumKernel::kBytes, SumKernel::kShuffles, SumKernel::kAffine}) {
      if (kernel > best_sum_kernel()) continue;
      std::vector<uint8_t> sums(expected.size(), 0xa5);
      std::vector<uint8_t*> targets(count);
      for (size_t row = 0; row < count; ++row) targets[row] = &sums[row * kSize];
      sum_rows({factors, sources, targets, kSize}, kernel);
      EXPECT_EQ(sums, expected) << count << " targets, kernel " << static_cast<int>(kernel);
    }
  }
}

TEST(Erasure, RowsAreTheSameAfterEachIsRebuiltInUsedMemory) {
  constexpr Code kCode{3, 2};
  for (size_t size = 1; size <= size_t{2} * 64 * kCode.data; ++size) {
    const Value value = noise_of(size, size);
    const std::vector<Value> first = rows_of(value, kCode);
    std::vector<Value> rows = first;
    for (uint32_t row = 0; row < kCode.rows(); ++row) {
      const Value back = decoded(picked(rows, ~(1U << row)), kCode, value).value_or(Value());
      std::ignore = noise_of(rows[row].size());
      rows[row] = rows_of(back, kCode)[row].compact();
      ASSERT_EQ(rows[row].bytes(), first[row].bytes()) << size;
    }
    ASSERT_TRUE(gives_back(value, picked(rows, 0b11100), kCode)) << size;
  }
}

TEST(Erasure, ALargeValueTakesManySteps) {
  constexpr Code kCode{16, 9};
  const Value value = noise_of(8 * kCacheStepBytes + 5);
  FragmentEncoder encoder(value, kCode);
  int steps = 1;
  while (!encoder.step()) ++steps;
  EXPECT_EQ(steps, 9);
  const std::vector<Value> rows = encoder.finish();
  for (const Value& row : rows) EXPECT_EQ(row.checksum(), checksum_of(row.bytes()));

  FragmentDecoder decoder(picked(rows, ~0xff80U), kCode.data, value.size(), value.checksum());
  for (steps = 1; !decoder.step();) ++steps;
  EXPECT_EQ(steps, 18);
  EXPECT_EQ(decoder.finish().value_or(Value()).bytes(), value.bytes());
}

TEST(Erasure, ACompactFragmentDoesNotKeepTheValueAlive) {
  const Value value = noise_of(kCacheStepBytes);
  std::vector<Value> rows = rows_of(value, {4, 2});
  EXPECT_EQ(rows[0].bytes().data(), value.bytes().data());
  for (Value& row : rows) row = row.compact();
  EXPECT_FALSE(value.is_shared());
  EXPECT_TRUE(gives_back(value, picked(rows, 0b1111), {4, 2}));
}

TEST(Erasure, HollowValuesHaveHollowFragments) {
  for (const bool has_digest : {false, true}) {
    Value value = Value::hollow("stamp", kMaxValueBytes);
    if (has_digest) value.set_digest(value.checksum());
    const std::vector<Value> rows = rows_of(value, {4, 2});
    EXPECT_EQ(rows[5].size(), kMaxValueBytes / 4);
    EXPECT_LT(rows[5].bytes().size(), 16U);
    EXPECT_TRUE(gives_back(value, picked(rows, 0b111010), {4, 2}));
  }
}

TEST(Erasure, WrongFragmentsGiveNothing) {
  constexpr Code kCode{3, 2};
  constexpr size_t kSize = 100'000;
  for (const auto& [value, other] :
       {std::pair{noise_of(kSize, 1), noise_of(kSize, 2)},
        std::pair{Value::hollow("one", kSize), Value::hollow("two", kSize)}}) {
    const std::vector<Value> rows = rows_of(value, kCode);
    for (const Fragment& third : {Fragment{1, rows[1]},
                                  {3, rows[4]},
                                  {3, rows_of(other, kCode)[3]},
                                  {3, rows[3].slice(0, 64)},
                                  {3, Value::refused(rows[3].size())},
                                  {200, rows[3]}}) {
      EXPECT_FALSE(decoded({{0, rows[0]}, {1, rows[1]}, third}, kCode, value));
    }
    EXPECT_FALSE(decoded(picked(rows, ~0U), {0, 5}, value));
  }
}

TEST(Erasure, CodesPastTheLimitsAreRefused) {
  for (const Code code : {Code{0, 2}, {17, 2}, {16, 17}}) {
    EXPECT_THROW(FragmentEncoder(noise_of(100), code), std::invalid_argument);
  }
  EXPECT_THROW(FragmentEncoder(Value(), {2, 2}), std::invalid_argument);
}

}  // namespace
}  // namespace holdfast::core
