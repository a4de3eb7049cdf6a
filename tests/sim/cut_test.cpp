// A snapshot's two passes over every range, as snapshot/cut.cpp makes them, at Tidewater's peak.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "sim/cluster.h"
#include "sim/load/load.h"
#include "sim/network/hardware.h"

namespace holdfast::sim {
namespace {

// Returns how many ranges answered kOk.
uint32_t ask_every_range(Cluster& cluster, Op op, uint64_t attempt) {
  const uint32_t ranges = cluster.layout().size();
  uint32_t answers = 0;
  uint32_t agreed = 0;
  for (uint32_t range = 0; range < ranges; ++range) {
    cluster.process({0}).call({.op = op, .key = "/saved", .argument = attempt, .target = range},
                              [&](std::optional<Outcome> outcome) {
                                ++answers;
                                if (outcome && outcome->status == Status::kOk) ++agreed;
                              });
  }
  EXPECT_TRUE(cluster.agenda().run_until([&] { return answers == ranges; }, 5s));
  return agreed;
}

// The time that it returns bounds how long any write was held.
Span cut_a_busy_job(uint32_t nodes, uint32_t links) {
  constexpr double kCallsPerRank = 47;
  Cluster cluster({.sites = uniform_sites(nodes, 8, std::min(nodes / 4, 64U)),
                   .settings = {.link_budget = links},
                   .model = servers_on({})},
                  1);
  const uint32_t ranges = cluster.layout().size();
  harness::History history;
  Clients clients(cluster, history, Load::workload_for(cluster.layout()), 2);
  Load load(cluster, clients, 3);
  cluster.agenda().run_for(1s);
  load.set_rate(kCallsPerRank * ranges);
  cluster.agenda().run_for(300ms);
  ask_every_range(cluster, Op::kCheckCut, 0);
  const Instant began = cluster.now();
  EXPECT_EQ(ask_every_range(cluster, Op::kCut, 1), ranges);
  EXPECT_EQ(ask_every_range(cluster, Op::kCheckCut, 1), ranges);
  fmt::print("{} ranks: both passes took {} us\n", ranges, (cluster.now() - began) / 1us);
  return cluster.now() - began;
}

TEST(Cut, SucceedsAtOnceInABusyJobWithHops) { EXPECT_LT(cut_a_busy_job(32, 64), 20ms); }

// A node that falls silent keeps the first pass from ending, so nobody releases the other ranges.
TEST(Cut, HoldsNoWriteFor250MsHoweverManyAttemptsAFailoverSpoils) {
  Cluster cluster({.sites = uniform_sites(32, 1, 8), .model = servers_on({})}, 1);
  cluster.agenda().run_for(1s);
  const std::string key = "held";
  const RangeId range = cluster.layout().range_of(key);
  Span longest{};
  uint64_t attempt = 1;
  for (Rank victim{8}; attempt < 100; victim = victim.next()) {
    if (std::ranges::count(cluster.view().range(range).holders, victim, &Member::rank) > 0)
      continue;
    cluster.process(victim).pause(false);
    for (uint32_t target = 0; target < cluster.layout().size(); ++target) {
      cluster.process({0}).call(
          {.op = Op::kCut, .key = "/saved", .argument = attempt, .target = target},
          [](const std::optional<Outcome>&) {});
    }
    cluster.agenda().run_for(1ms);
    const Instant began = cluster.now();
    std::optional<Outcome> written;
    cluster.process({1}).call({.op = Op::kPut, .key = key, .value = Value::copy_of("x")},
                              [&](const std::optional<Outcome>& outcome) { written = outcome; });
    ASSERT_TRUE(cluster.agenda().run_until([&] { return written.has_value(); }, 5s));
    EXPECT_EQ(written->status, Status::kOk);
    longest = std::max<Span>(longest, cluster.now() - began);
    cluster.process(victim).resume();
    cluster.agenda().run_for(5s);
    attempt *= 3;
  }
  fmt::print("the slowest write took {} us\n", longest / 1us);
  EXPECT_GT(longest, 100ms) << "no write met the hold";
  EXPECT_LT(longest, 250ms);
}

// It takes minutes and gigabytes. See journal/one-instant.md.
TEST(Cut, DISABLED_SucceedsAtOnceAt16000Ranks) { EXPECT_LT(cut_a_busy_job(2000, 384), 250ms); }

}  // namespace
}  // namespace holdfast::sim
