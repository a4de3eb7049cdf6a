// A machine whose processors other programs take is suspended, and one that the job fills is not.
#include "tests/sim/busy_job.h"

namespace holdfast::sim {
namespace {

constexpr Span kTimeSlice = 4ms;

// Eight machines, whose nodes share a link. Every rank has short waits for a processor.
class SharedMachines : public BusyJob {
 public:
  struct Crowding {
    Span longest_wait = 1ms;
    double by_others = 0;
  };

  SharedMachines(uint32_t nodes_on_each, uint64_t seed)
      : BusyJob({.nodes = 8 * nodes_on_each,
                 .ranks_per_node = 2,
                 .nodes_per_domain = nodes_on_each,
                 .link = {.gigabits = 1, .packet_bytes = 60'000, .nodes = nodes_on_each},
                 .calls_per_rank = 200.0 / nodes_on_each},
                seed),
        crowding_(cluster.layout().size()) {
    set(faults.all_but({}), {});
    for (const Rank rank : faults.all_but({})) wait_for_processor(rank);
    pass(1s);
  }

  void set(const Ranks& ranks, Crowding crowding) {
    for (const Rank rank : ranks) {
      crowding_[rank.value] = crowding;
      cluster.process(rank).starve(crowding.by_others);
    }
  }

  Span p99_over(Span span) {
    load.take_experience();
    pass(span);
    return load.take_experience().latencies.quantile(0.99);
  }

 private:
  void wait_for_processor(Rank rank) {
    cluster.process(rank).pause(false);
    const Span wait = dice.up_to(crowding_[rank.value].longest_wait);
    cluster.agenda().after(wait, [=, this] { cluster.process(rank).resume(); });
    cluster.agenda().after(wait + kTimeSlice, [=, this] { wait_for_processor(rank); });
  }

  std::vector<Crowding> crowding_;
};

using StarvedMachine = testing::TestWithParam<std::tuple<uint32_t /*nodes*/, uint32_t /*seed*/>>;
INSTANTIATE_TEST_SUITE_P(Nodes, StarvedMachine,
                         testing::Combine(testing::Values(1U, 4U, 8U), first_seeds(1)));

void expect_out_while_starved(SharedMachines& job, SharedMachines::Crowding crowding) {
  const Ranks victims = job.domain(5);
  const Span calm = job.p99_over(2s);
  job.excuse(victims);
  job.set(victims, crowding);
  const Span until_out = job.last_change_within(5s);
  ASSERT_EQ(job.cluster.view().suspended(), victims);
  fmt::print("out after {:.2f} s\n", seconds_of(until_out));
  EXPECT_LT(job.p99_over(20s), 2 * calm);
  EXPECT_EQ(job.cluster.view().suspended(), victims);
  job.set(victims, {});
  job.pass(8s);
  EXPECT_EQ(job.cluster.view().suspended(), Ranks{});
  for (const Rank rank : victims) EXPECT_EQ(job.survey.suspensions()[rank.value], 1U);
  EXPECT_EQ(job.healthy_suspended(), 0U);
}

TEST_P(StarvedMachine, IsOutWithinFiveSecondsAndUntilTheOtherProgramsEnd) {
  SharedMachines job(get<0>(GetParam()), get<1>(GetParam()));
  expect_out_while_starved(job, {100ms, 0.5});
}

TEST_P(StarvedMachine, IsOutThoughItsProbesAreNotLate) {
  SharedMachines job(get<0>(GetParam()), get<1>(GetParam()));
  expect_out_while_starved(job, {16ms, 1});
}

TEST_P(StarvedMachine, StaysIfTheJobItselfFillsItsProcessors) {
  SharedMachines job(get<0>(GetParam()), get<1>(GetParam()));
  for (const Rank rank : job.node(5 * get<0>(GetParam())))
    job.put_blocks(rank, 1'000'000, 25ms, 50);
  job.set(job.domain(5), {100ms, 0.1});
  job.pass(10s);
  EXPECT_GT(job.cluster.count("rate_tried"), 0U);
  EXPECT_EQ(job.cluster.count("starved_node_found"), 0U);
  job.excuse(job.domain(5));
  EXPECT_EQ(job.healthy_suspended(), 0U);
  // Two ranks cannot keep each other waiting so long. Such a node does little, and may go for that.
  if (get<0>(GetParam()) == 1) return;
  EXPECT_EQ(job.views(), 0U);
}

TEST_P(StarvedMachine, StaysIfItsRanksTakeTurnsOnOneProcessor) {
  SharedMachines job(get<0>(GetParam()), get<1>(GetParam()));
  const Ranks ranks = job.domain(5);
  for (const Rank rank : {ranks.front(), ranks.back()}) job.put_blocks(rank, 1'000'000, 25ms, 50);
  job.set(ranks, {2 * kTimeSlice * (std::ssize(ranks) - 1), 0.1});
  job.pass(10s);
  EXPECT_GT(job.cluster.count("speed_tested"), 0U);
  EXPECT_EQ(job.cluster.count("starved_node_found"), 0U);
  EXPECT_EQ(job.views(), 0U);
}

TEST_P(StarvedMachine, StaysIfAllOthersAreStarvedHalfAsMuch) {
  SharedMachines job(get<0>(GetParam()), get<1>(GetParam()));
  job.set(job.faults.all_but({}), {50ms, 0.5});
  job.set(job.domain(5), {100ms, 1});
  job.pass(10s);
  EXPECT_GT(job.cluster.count("speed_tested"), 0U);
  EXPECT_EQ(job.views(), 0U);
}

TEST_P(StarvedMachine, StaysIfThatLastsForOneSecond) {
  SharedMachines job(get<0>(GetParam()), get<1>(GetParam()));
  job.set(job.domain(5), {100ms, 1});
  job.pass(1s);
  job.set(job.domain(5), {});
  job.pass(5s);
  EXPECT_EQ(job.views(), 0U);
}

}  // namespace
}  // namespace holdfast::sim
