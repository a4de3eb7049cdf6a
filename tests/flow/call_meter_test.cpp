#include "protocol/flow/call_meter.h"

#include <gtest/gtest.h>

#include "base/log_keys.h"

namespace holdfast::core {
namespace {

class MeteredRank {
 public:
  explicit MeteredRank(uint32_t seed = 1) : meter_(stats, now, seed) {}

  void get(std::string_view key, int64_t pause_us = 0) {
    now += Duration(pause_us);
    meter_.on_end({Op::kGet, std::string(key)}, {.value = Value::copy_of("0123456789")}, {});
  }
  [[nodiscard]] std::vector<KeyLoad> keys() const {
    std::vector<KeyLoad> keys = meter_.recent_keys();
    merge_loads(keys);
    return keys;
  }

  Stats stats;
  Time now;

 private:
  CallMeter meter_;
};

// A sampler that took the first call after a timer would see only "first".
TEST(CallMeter, ACallsPlaceInItsBurstDoesNotDecideItsChance) {
  std::vector<KeyLoad> all;
  for (uint32_t seed = 0; seed < 40; ++seed) {
    MeteredRank rank(seed);
    for (int burst = 0; burst < 100; ++burst) {
      rank.get("first", 20'000);
      for (int count = 0; count < 9; ++count) rank.get(count < 6 ? "middle" : "last");
    }
    std::ranges::copy(rank.keys(), std::back_inserter(all));
  }
  merge_loads(all);
  ASSERT_EQ(all.size(), 3);
  for (const auto& [place, rate] : {std::pair(0, 300), std::pair(1, 150), std::pair(2, 50)}) {
    EXPECT_NEAR(static_cast<double>(all[place].calls_per_hour) / 3600 / 40, rate, 12);
  }
}

// No rank sees it twice, so cutting each rank's list to its busiest keys would lose it.
TEST(CallMeter, AKeyThatEachOfManyRanksReadsOnceComesFirst) {
  std::vector<KeyLoad> all;
  for (uint32_t seed = 0; seed < 2000; ++seed) {
    MeteredRank rank(seed);
    for (int count = 0; count < 49; ++count) rank.get(std::to_string(seed * 49 + count), 20'000);
    rank.get("shared", 20'000);
    std::vector<KeyLoad> keys = rank.keys();
    thin_loads(keys, 2, seed * 0x9E3779B97F4A7C15 >> 8);
    ASSERT_LE(keys.size(), 2);
    std::ranges::copy(keys, std::back_inserter(all));
  }
  merge_loads(all);
  EXPECT_EQ(all[0].key, "shared");
  EXPECT_NEAR(static_cast<double>(all[0].calls_per_hour) / 3600, 1000, 300);
}

TEST(CallMeter, KeysHaveTheUsersNamesAndAreSoonForgotten) {
  MeteredRank rank;
  rank.get("old");
  rank.get(length_key("out"), 2'000'000);
  rank.get(record_key(length_key("out"), 7), 20'000);
  rank.get(std::string(1024, 'k'), 20'000);
  const std::vector<KeyLoad> keys = rank.keys();
  ASSERT_EQ(keys.size(), 2);
  EXPECT_EQ(keys[0].key, "out");
  EXPECT_EQ(keys[1].key, std::string(kSurveyedKeyBytes, 'k') + "...");
  EXPECT_EQ(rank.stats.read_bytes, 40);
}

}  // namespace
}  // namespace holdfast::core
