#include <gtest/gtest.h>

#include "tests/support/blocks.h"
#include "tests/support/shell.h"

namespace holdfast::harness {
namespace {

// Calls are repeated, as no speed is demanded here.
nlohmann::json bench(const std::string& options) {
  const Ran ran = shell(
      "HOLDFAST_RETRY_FOR=60 holdfast bench --json --ranks 5 --keys 200 --seconds 0.2 --warm-up "
      "0 " +
      options);
  EXPECT_EQ(ran.code, 0) << ran.output;
  return ran.json();
}

TEST(Bench, RunsEachKindOfLoad) {
  for (const char* options : {"--in-flight 1", "--batches --value-size 64KiB",
                              "--mode open --rate 500", "--mode compute --rate 500 --pin"}) {
    const auto report = bench(options);
    EXPECT_EQ(report["fill"]["puts"], 200) << options;
    EXPECT_GT(report["load"]["gets"], 0) << options;
  }
}

TEST(Bench, CountsEveryCallOfEveryBurst) {
  const auto load = bench("--mode burst --period 0.1 --in-flight 50 --blocks 20 --block-size " +
                          std::to_string(kLargestBlock))["load"];
  EXPECT_EQ(load["gets"].get<int>() + load["puts"].get<int>(), 5 * 2 * 50);
}

TEST(Bench, TakesWholeSteps) {
  constexpr int kCallsOfAStep = 5 * (1 + 10 + 4);
  const auto load = bench("--mode step --in-flight 10 --block-size 200KiB")["load"];
  const int calls = load["gets"].get<int>() + load["puts"].get<int>();
  EXPECT_GE(calls, kCallsOfAStep);
  EXPECT_EQ(calls % kCallsOfAStep, 0);
}

TEST(Bench, TimesTheOtherCalls) {
  const auto report = bench("--mode calls");
  EXPECT_EQ(report["wait_for_one_key"]["gets"], 4 * 50);
  EXPECT_GT(report["snapshot"]["keys_per_s"], 0);
}

}  // namespace
}  // namespace holdfast::harness
