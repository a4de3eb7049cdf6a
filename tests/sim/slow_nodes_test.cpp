#include "tests/sim/busy_job.h"
#include "tests/sim/script.h"

// A slow node is taken off the others' path, and a node that is only busy is not. The tests print
// their figures.
namespace holdfast::sim {
namespace {

enum class Straggle : uint8_t { kNarrow, kDelay, kLoss, kStutter, kStarved };
constexpr std::array kStraggleNames{"narrow", "delay", "loss", "stutter", "starved"};

// Ten nodes under small calls, and blocks that fill a share of each link.
class MixedJob : public BusyJob {
 public:
  MixedJob(double gigabits, double share, uint64_t seed, uint32_t ranks_per_node = 2)
      : BusyJob({.nodes = 10,
                 .ranks_per_node = ranks_per_node,
                 .nodes_per_domain = 2,
                 .link = {.gigabits = gigabits, .queue_ms = 20, .packet_bytes = 8948},
                 .calls_per_rank = 100.0 / ranks_per_node},
                seed) {
    const double bytes_a_second = gigabits * 1e9 / 8;
    const double bytes = std::clamp(bytes_a_second / 100, 200e3, 8e6);
    // Each block crosses half of the links.
    for (const uint32_t writer : {0, 9}) {
      if (share == 0) break;
      put_blocks(node(writer).back(), static_cast<size_t>(bytes),
                 span_of(bytes / (share * bytes_a_second)), /*keys=*/199);
    }
  }

  void straggle(Straggle kind, const Ranks& victims, Span length) {
    excuse(victims);
    const Ranks others = faults.all_but(victims);
    switch (kind) {
      case Straggle::kNarrow:
        return faults.slow_links(victims, 10, length);
      case Straggle::kDelay:
        faults.obstruct(victims, others, 30ms, length);
        return faults.obstruct(others, victims, 30ms, length);
      case Straggle::kLoss:
        return faults.lose_packets(victims, 0.1, length);
      case Straggle::kStutter:
        return keep_stopping(victims, 100ms, 100ms, length);
      case Straggle::kStarved:
        return keep_stopping(victims, 45ms, 5ms, length);
    }
  }

  // How long it takes until just these are suspended, or `limit`.
  Span time_until_out(const Ranks& victims, Span limit) {
    const Instant began = cluster.now();
    while (cluster.view().suspended() != victims && cluster.now() < began + limit) pass(50ms);
    return cluster.now() - began;
  }

  Experience experience_over(Span span) {
    load.take_experience();
    pass(span);
    return load.take_experience();
  }

 private:
  void keep_stopping(const Ranks& victims, Span stopped, Span running, Span length) {
    if (length < stopped) return;
    for (const Rank rank : victims) cluster.process(rank).pause(false);
    cluster.agenda().after(stopped, [=, this] {
      for (const Rank rank : victims) cluster.process(rank).resume();
    });
    cluster.agenda().after(stopped + running, [=, this] {
      keep_stopping(victims, stopped, running, length - stopped - running);
    });
  }
};

void expect_off_the_path(MixedJob& job, Straggle kind, const std::vector<NodeId>& nodes,
                         Span length) {
  const Ranks victims = job.faults.ranks_of(nodes);
  job.pass(1s);
  const Experience calm = job.experience_over(3s);
  const Instant began = job.cluster.now();
  job.straggle(kind, victims, length);
  const Span until_out = job.time_until_out(victims, 5s);
  ASSERT_EQ(job.cluster.view().suspended(), victims);
  job.pass(5s - until_out);
  const Experience after = job.experience_over(length - 5s);
  const auto p99_ms = [](const Experience& each) {
    return seconds_of(each.latencies.quantile(0.99)) * 1000;
  };
  fmt::print("out after {:.2f} s; p99 {:.2f} ms, and {:.2f} when calm\n", seconds_of(until_out),
             p99_ms(after), p99_ms(calm));
  EXPECT_EQ(after.errors, 0U);
  EXPECT_LT(job.last_failed_put, began + 5s);
  EXPECT_LT(p99_ms(after), 2 * p99_ms(calm));
  EXPECT_EQ(job.cluster.view().suspended(), victims);
  for (const Rank rank : victims) EXPECT_EQ(job.survey.suspensions()[rank.value], 1U);
  EXPECT_LT(job.time_until_out({}, 5s), 5s);
  EXPECT_EQ(job.healthy_suspended(), 0U);
}

using StraggleCase = std::tuple<Straggle, int /*megabits*/, uint32_t /*seed*/>;
using Stragglers = testing::TestWithParam<StraggleCase>;
INSTANTIATE_TEST_SUITE_P(
    Kinds, Stragglers,
    testing::Combine(testing::Values(Straggle::kNarrow, Straggle::kDelay, Straggle::kLoss,
                                     Straggle::kStutter, Straggle::kStarved),
                     testing::Values(400, 4000, 25'000), first_seeds(2)),
    [](const testing::TestParamInfo<StraggleCase>& each) {
      return fmt::format("{}_{}_{}", kStraggleNames.at(static_cast<size_t>(get<0>(each.param))),
                         get<1>(each.param), get<2>(each.param));
    });

// Even seeds have two such nodes.
TEST_P(Stragglers, AreOutWithinFiveSecondsAndUntilTheyAreMended) {
  const auto [kind, megabits, seed] = GetParam();
  MixedJob job(megabits / 1000.0, 0.15, seed);
  std::vector<NodeId> nodes{{3}};
  if (seed % 2 == 0) nodes.push_back({6});
  expect_off_the_path(job, kind, nodes, 27s);
}

TEST(SlowNodes, OneOf64RanksIsFoundWithNoMoreProbes) {
  MixedJob job(4, 0.15, 1, 64);
  expect_off_the_path(job, Straggle::kNarrow, {{3}}, 7s);
  EXPECT_LT(job.cluster.count("speed_tested"), 10U * 10);
}

// A job in which every chain is held up, as each message waits for a moment.
class QueueingJob : public MixedJob {
 public:
  explicit QueueingJob(uint64_t seed) : MixedJob(4, 0, seed) {
    faults.obstruct(faults.all_but({}), faults.all_but({}), 1500us, kForGood);
    pass(5s + dice.up_to(3s));
  }
};

struct ProbeCounter : Observer {
  void on_send(const Process& /*from*/, Member /*to*/, const Envelope& envelope) override {
    const auto* control = std::get_if<MembershipMessage>(&envelope.message);
    count += std::get_if<SpeedProbe>(control) != nullptr ? 1 : 0;
  }
  uint32_t count = 0;
};

TEST(SlowNodes, AHealthyJobWhoseWorkAlwaysWaitsSendsFewProbes) {
  ProbeCounter probes;
  QueueingJob job(1);
  job.cluster.watch(probes);
  const Experience calm = job.experience_over(20s);
  fmt::print("{} probes and answers for {} calls\n", probes.count, calm.calls);
  EXPECT_LT(probes.count, calm.calls * 2 / 3);
}

TEST(SlowNodes, EvenTheFirstSurveysAreSparseWhereRanksNowAndThenWaitForCores) {
  ProbeCounter probes;
  MixedJob job(4, 0, 1, /*ranks_per_node=*/1);
  job.cluster.watch(probes);
  for (uint32_t turn = 0; turn < 300; ++turn) {
    Process& waiting = job.cluster.process({turn % 10});
    waiting.pause(false);
    job.pass(8ms);
    waiting.resume();
  }
  fmt::print("{} probes and answers\n", probes.count);
  EXPECT_GT(job.cluster.count("speed_tested"), 0U);
  EXPECT_LT(probes.count, 18'000U);
}

using AmongQueues = testing::TestWithParam<std::tuple<Straggle, uint32_t /*seed*/>>;
INSTANTIATE_TEST_SUITE_P(Kinds, AmongQueues,
                         testing::Combine(testing::Values(Straggle::kDelay, Straggle::kLoss,
                                                          Straggle::kStutter, Straggle::kStarved),
                                          first_seeds(3)));

TEST_P(AmongQueues, ASlowNodeIsOutWithinFiveSecondsThoughSurveysRest) {
  const auto [kind, seed] = GetParam();
  QueueingJob job(seed);
  job.straggle(kind, job.node(3), 10s);
  const Span until_out = job.time_until_out(job.node(3), 10s);
  fmt::print("out after {:.2f} s\n", seconds_of(until_out));
  EXPECT_LT(until_out, 5s);
  EXPECT_EQ(job.healthy_suspended(), 0U);
}

using Speeds = testing::TestWithParam<int>;
INSTANTIATE_TEST_SUITE_P(Megabits, Speeds, testing::Values(400, 4000, 25'000));

TEST_P(Speeds, ANarrowLinkIsFoundThoughItIsSeldomFull) {
  MixedJob job(GetParam() / 1000.0, 0.01, 1);
  job.pass(1s);
  job.straggle(Straggle::kNarrow, job.node(3), 10s);
  EXPECT_LT(job.time_until_out(job.node(3), 5s), 5s);
}

TEST_P(Speeds, ANodeOfHalfSpeedStaysThoughItsLinkIsFull) {
  MixedJob job(GetParam() / 1000.0, 0.6, 1);
  job.faults.slow_links(job.node(3), 2, 10s);
  job.pass(10s);
  EXPECT_GT(job.cluster.count("speed_tested"), 0U);
  EXPECT_EQ(job.views(), 0U);
}

TEST_P(Speeds, NobodyIsSlowWhereAllLinksAreOverloaded) {
  MixedJob job(GetParam() / 1000.0, 3, 1);
  job.pass(8s);
  EXPECT_GT(job.cluster.count("speed_tested"), 0U);
  EXPECT_EQ(job.views(), 0U);
}

TEST_P(Speeds, TheNodeOfAHotKeyStays) {
  MixedJob job(GetParam() / 1000.0, 0, 1);
  const Call put{Op::kPut, "hot", Value::hollow("hot", 30'000)};
  job.cluster.process({0}).call(put, [](const auto&) {});
  job.pass(100ms);
  std::function<void(Rank)> read_on = [&](Rank rank) {
    job.cluster.process(rank).call({Op::kGet, "hot"}, [&, rank](const auto&) {
      job.cluster.agenda().after(100us, [&, rank] { read_on(rank); });
    });
  };
  for (const Rank rank : job.faults.all_but({})) read_on(rank);
  job.pass(GetParam() > 4000 ? 3s : 8s);
  EXPECT_EQ(job.views(), 0U);
}

// With four copies, a range can do without only one at a time.
TEST(SlowNodes, TwoHoldersOfOneRangeBothGoAndItNeverStopsServing) {
  MixedJob job(4, 0, 1);
  const Members holders = job.cluster.view().range({0}).holders;
  ASSERT_EQ(holders.size(), 4U);
  const Layout& layout = job.cluster.layout();
  std::vector<NodeId> nodes{layout.node_of(holders[0].rank), layout.node_of(holders[1].rank)};
  std::ranges::sort(nodes);
  const Ranks victims = job.faults.ranks_of(nodes);
  job.pass(1s);
  job.straggle(Straggle::kDelay, victims, 15s);
  for (int step = 0; step < 5000; ++step) {
    job.pass(1ms);
    ASSERT_TRUE(job.cluster.view().serves({0}));
  }
  EXPECT_EQ(job.cluster.view().suspended(), victims);
}

TEST(SlowNodes, OneUnusuallyFastPeerKeepsNoRankFromReturning) {
  for (uint32_t first = 1; first < 5; ++first) {
    BusyJob job({.nodes = 6, .ranks_per_node = 1, .nodes_per_domain = 1, .link = {.gigabits = 4}},
                1);
    job.faults.slow_links(job.faults.all_but({{first}, {first + 1}}), 10, 1min);
    job.pass(2s);
    job.faults.obstruct(job.node(0), job.faults.all_but(job.node(0)), 60ms, 5s);
    job.pass(5s);
    ASSERT_FALSE(job.cluster.view().is_up(Rank{0}));
    job.pass(15s);
    EXPECT_TRUE(job.cluster.view().is_up(Rank{0})) << first;
  }
}

TEST(SlowNodes, TheEndsOfASlowPathStopTestingEachOtherOnceNoWorkWaits) {
  Script job(Script::job(3, 3));
  job.faults.obstruct({job.primary()}, {job.holder(1)}, 30ms, kForGood);
  for (int puts = 0; puts < 200; ++puts) job.finish(job.start(job.primary(), Op::kPut, "value"));
  job.pass(30s);
  const uint64_t reports = job.count("slow_node_reported");
  EXPECT_GT(reports, 0U);
  job.pass(40s);
  EXPECT_EQ(job.count("slow_node_reported"), reports);
}

TEST(SlowNodes, OneThatTheFloorNeedsStaysAndIsNamed) {
  BusyJob job({.nodes = 3, .nodes_per_domain = 1}, 1);
  job.faults.obstruct(job.node(1), job.faults.all_but(job.node(1)), 60ms, 10s);
  job.pass(10s);
  EXPECT_EQ(job.views(), 0U);
  EXPECT_THAT(job.log, testing::Contains(testing::HasSubstr("node1 in chassis1 is not suspended")));
}

TEST(SlowNodes, ComplaintsThatChangeNothingCostNoBallot) {
  struct Ballots : Observer {
    void on_send(const Process& /*from*/, Member /*to*/, const Envelope& envelope) override {
      const auto* control = std::get_if<MembershipMessage>(&envelope.message);
      prepares += control != nullptr && std::holds_alternative<Prepare>(*control) ? 1 : 0;
    }
    uint32_t prepares = 0;
  } ballots;
  BusyJob job({.nodes = 3, .nodes_per_domain = 1}, 1);
  job.cluster.watch(ballots);
  job.faults.obstruct(job.node(1), job.faults.all_but(job.node(1)), 60ms, 10s);
  job.pass(10s);
  EXPECT_GT(job.cluster.count("bad_path_borne"), 0U);
  EXPECT_EQ(ballots.prepares, 0U);
}

}  // namespace
}  // namespace holdfast::sim
