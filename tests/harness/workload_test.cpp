#include "testing/harness/load/workload.h"

#include <gtest/gtest.h>

#include <cmath>
#include <map>
#include <set>

namespace holdfast::harness {
namespace {

TEST(Zipf, DrawsWithTheExactOdds) {
  constexpr int kDraws = 400'000;
  constexpr size_t kCount = 20;
  for (const double skew : {0.0, 0.5, 0.99, 1.0, 2.0}) {
    const Zipf zipf(kCount, skew);
    Random random(1);
    std::vector<int> hits(kCount);
    for (int draw = 0; draw < kDraws; ++draw) ++hits.at(zipf.draw(random));
    double total = 0;
    for (size_t n = 1; n <= kCount; ++n) total += std::pow(n, -skew);
    for (size_t n = 1; n <= kCount; ++n) {
      const double expected = kDraws * std::pow(n, -skew) / total;
      EXPECT_NEAR(hits[n - 1], expected, 5 * std::sqrt(expected)) << skew << " " << n;
    }
  }
}

TEST(StampedValue, ShowsAnyChange) {
  for (const size_t size : {16, 17, 31, 128}) {
    const std::string value(make_value("key", 42, size).bytes());
    EXPECT_TRUE(is_valid_value(value, "key"));
    EXPECT_EQ(stamp_of(value), 42);
    EXPECT_FALSE(is_valid_value(value, "other"));
    EXPECT_FALSE(is_valid_value(value.substr(0, size - 1), "key"));
    for (size_t offset = 0; offset < size; ++offset) {
      std::string changed = value;
      changed[offset] ^= 1;
      EXPECT_FALSE(is_valid_value(changed, "key")) << offset;
    }
  }
}

TEST(Workload, RepeatsForASeedFollowsItsMixAndNeverRepeatsAValue) {
  const WorkloadOptions options{.keys = 50, .mix = {.get = 1, .put = 2, .add = 1}};
  Workload first(options, 7, 0);
  Workload twin(options, 7, 0);
  Workload other(options, 7, 1);
  std::map<core::Op, int> counts;
  std::set<uint64_t> stamps;
  for (int step = 0; step < 4000; ++step) {
    const core::Call call = first.next();
    const core::Call same = twin.next();
    ASSERT_EQ(std::tuple(call.op, call.key, call.value.bytes()),
              std::tuple(same.op, same.key, same.value.bytes()));
    for (const core::Call& each : {call, other.next()}) {
      ++counts[each.op];
      if (each.op == core::Op::kPut) {
        ASSERT_TRUE(stamps.insert(stamp_of(each.value.bytes())).second);
      }
    }
  }
  EXPECT_EQ(counts.size(), 3);
  EXPECT_NEAR(counts[core::Op::kPut], 4000, 200);
  EXPECT_NEAR(counts[core::Op::kAdd], 2000, 200);
}

TEST(Workload, ConditionsOnTheVersionThatItLastSaw) {
  Workload workload({.keys = 1, .mix = {.get = 0, .put = 0, .put_if = 1}}, 1, 0);
  EXPECT_EQ(workload.next().argument, 0);
  workload.observe(workload.key(0), {.status = core::Status::kConflict, .version = 9});
  EXPECT_EQ(workload.next().argument, 9);
}

}  // namespace
}  // namespace holdfast::harness
