#include "testing/sim/measures/noise.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

// These test the measure, and set no limit on the protocol: the scoreboard shows its figures.
namespace holdfast::sim {
namespace {

NoiseOptions small_noisy_job() {
  return {.nodes = 16, .ranks_per_node = 2, .nodes_per_domain = 2, .seconds = 2};
}

Report checked_noise(const NoiseOptions& options) {
  Report report = run_noise(options);
  EXPECT_EQ(report["ok"], true) << report.dump(2);
  EXPECT_GT(report["calls_checked"], report["other_ranks"]["calls"]);
  return report;
}

TEST(Noise, ACalmJobHasNoErrorNoViewAndNoTroubledCall) {
  const Report report = checked_noise(small_noisy_job());
  EXPECT_NEAR(report["other_ranks"]["calls"], 32 * 47 * 2, 300);
  EXPECT_EQ(report["other_ranks"]["errors"], 0);
  EXPECT_EQ(report["own_ranks"]["calls"], 0);
  EXPECT_EQ(report["views"], 0);
}

TEST(Noise, ASeedGivesTheSameReportEachTime) {
  NoiseOptions options = small_noisy_job();
  options.freeze_gap = 4;
  const Report report = checked_noise(options);
  EXPECT_GT(report["freezes"], 0);
  EXPECT_EQ(report, run_noise(options));
  ++options.seed;
  EXPECT_NE(report, run_noise(options));
}

TEST(Noise, ASilentNodeShowsInTheStallAndIsNotCountedAsHealthy) {
  NoiseOptions options = small_noisy_job();
  const Report calm = checked_noise(options);
  options.faults = {harness::parse_fault("power:node=3@0.2")};
  const Report report = checked_noise(options);
  EXPECT_GT(report["stall_ms"], calm["stall_ms"]);
  EXPECT_EQ(report["suspensions"], 2);
  EXPECT_EQ(report["suspensions_of_healthy_ranks"], 0);
}

TEST(Noise, ASlowNodesOwnCallsAreKeptApart) {
  NoiseOptions options = small_noisy_job();
  options.slow_nodes = 1;
  const Report report = checked_noise(options);
  EXPECT_NEAR(report["own_ranks"]["calls"], 2 * 47 * 2, 60);
  EXPECT_GT(report["own_ranks"]["p50_ms"], report["other_ranks"]["p50_ms"]);
}

// These calls would keep several cores of each node busy.
TEST(Noise, TheRanksOfANodeShareOneCore) {
  NoiseOptions options = small_noisy_job();
  options.nodes = 8;
  options.ranks_per_node = 8;
  options.calls = 500;
  options.seconds = 1;
  const Report report = checked_noise(options);
  EXPECT_GT(report["percent_busy"], 80);
  EXPECT_LE(report["percent_busy"], 101);
}

TEST(Noise, BlocksAreServedThroughFreezesAndTheirCodingsCounted) {
  NoiseOptions options = small_noisy_job();
  options.copies = 0;
  options.block_megabytes = 20;
  options.block_calls = 1;
  options.burst_blocks = 2;
  options.freeze_gap = 8;
  const Report blocks = checked_noise(options)["blocks"];
  EXPECT_GT(blocks["calls"], 64);
  EXPECT_GT(blocks["bursts"][0]["blocks"], 32);
  EXPECT_GE(blocks["block_coded"], blocks["bursts"][0]["blocks"]);
}

TEST(Noise, KeysThatAreGoneFailTheRun) {
  NoiseOptions options = small_noisy_job();
  options.faults = {harness::parse_fault("kill:group=5@0.2")};
  const Report report = run_noise(options);
  EXPECT_EQ(report["ok"], false);
  EXPECT_NE(report.value("violation", "").find("cannot be read"), std::string::npos) << report;
}

TEST(Noise, OptionsThatContradictEachOtherAreRefused) {
  EXPECT_THROW(run_noise({.nodes = 8, .slow_nodes = 9}), std::invalid_argument);
  EXPECT_THROW(run_noise({.nodes = 8, .block_calls = 1}), std::invalid_argument);
  EXPECT_THROW(run_noise({.nodes = 8, .shortest_freeze_ms = 600}), std::invalid_argument);
}

}  // namespace
}  // namespace holdfast::sim
