// Thin ranks and their storers fail at random. ThinCrowd checks each view and the job's end.

#include <gtest/gtest.h>

#include "testing/sim/load/thin_crowd.h"
#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

constexpr Numbering kThinNumbering{.size = 40, .per_node = 5, .storers_per_node = 2};

Job thin_job() {
  Job job = Script::job(8, 4);
  job.sites = uniform_sites(8, 2, 1);
  job.plan.numbering = kThinNumbering;
  return job;
}

Rank thin_rank(uint32_t index) { return {kThinNumbering.storers() + index}; }

void close_all_but(Script& job, ThinCrowd& crowd, const Ranks& spared) {
  for (Rank rank; rank.value < kThinNumbering.size; rank = rank.next()) {
    if (std::ranges::count(spared, rank) > 0) continue;
    if (kThinNumbering.is_thin(rank)) {
      crowd.finish(rank, /*leaves=*/rank.value % 3 == 0);
    } else {
      job.cluster.process(rank).call({.op = Op::kClose, .timeout = 1h}, [](const auto&) {});
    }
  }
}

void strike_at_random(Script& job, ThinCrowd& crowd, Dice& dice) {
  const Rank thin = thin_rank(dice.below(6));
  const Rank storer{dice.below(4)};
  const Ranks victims = dice.chance(0.5) ? Ranks{storer} : Ranks{storer, {storer.value ^ 1U}};
  switch (dice.below(5)) {
    case 0:
      return crowd.kill(thin);
    case 1:
      return crowd.pause(thin, dice.up_to(8s));
    case 2:
      crowd.kill(thin);
      return crowd.restart(thin);
    default:
      job.faults.apply(dice.one_of({FaultKind::kKill, FaultKind::kPause, FaultKind::kPowerLoss}),
                       victims, std::chrono::floor<Duration>(1s + dice.up_to(4s)));
  }
}

TEST(ThinRanks, ViewsComeToSayTheTruthAndTheJobCloses) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    SCOPED_TRACE(seed);
    Script job(thin_job());
    ThinCrowd crowd(job.cluster, seed);
    Dice dice(seed);
    if (seed % 2 == 1) crowd.spare_from_nodes_fate();
    job.pass(2s);
    for (int fault = 0; fault < 8; ++fault) {
      strike_at_random(job, crowd, dice);
      job.pass(dice.up_to(6s));
    }
    job.pass(25s);
    ASSERT_EQ(crowd.find_misjudged(), "");
    close_all_but(job, crowd, {});
    job.pass(40s);
    ASSERT_TRUE(job.cluster.ended());
  }
}

TEST(ThinRanks, TheirEndsAddNoEntryToTheView) {
  Script job(thin_job());
  ThinCrowd crowd(job.cluster, 1);
  job.pass(2s);
  close_all_but(job, crowd, {thin_rank(7)});
  job.pass(10s);
  EXPECT_EQ(crowd.find_misjudged(), "");
  EXPECT_EQ(working_thin_ranks(job.view()), 1U);
  crowd.finish(thin_rank(7), /*leaves=*/false);
  job.pass(1s);
  EXPECT_TRUE(job.cluster.ended());
  EXPECT_EQ(job.view().thin_states().size(), 0U);
}

TEST(ThinRanks, TheJobWaitsForOneThatOutlivesItsStorers) {
  Script job(thin_job());
  ThinCrowd crowd(job.cluster, 1);
  crowd.spare_from_nodes_fate();
  job.pass(2s);
  close_all_but(job, crowd, {thin_rank(0)});
  job.pass(2s);
  job.faults.apply(FaultKind::kKill, {{0}, {1}}, {});
  job.pass(60s);
  EXPECT_FALSE(job.cluster.ended());
  crowd.finish(thin_rank(0), /*leaves=*/false);
  job.pass(5s);
  EXPECT_TRUE(job.cluster.ended());
}

// The last worker's storer lives, dies with the council, or has a worker that is paused.
TEST(ThinRanks, AJobWithNoCouncilWaitsForThem) {
  for (uint32_t index = 0; index < kThinNumbering.thin_ranks(); ++index) {
    SCOPED_TRACE(index);
    Job plan = thin_job();
    plan.model.one_machine = true;  // So that exits can be proved.
    Script job(plan);
    ThinCrowd crowd(job.cluster, 1);
    crowd.spare_from_nodes_fate();
    job.pass(2s);
    const Rank worker = thin_rank(index);
    close_all_but(job, crowd, {worker});
    job.pass(2s + index * 40ms);
    Ranks seats;
    for (const Member seat : job.view().council()) seats.push_back(seat.rank);
    job.faults.apply(FaultKind::kKill, seats, {});
    if (std::ranges::count(seats, kThinNumbering.home_of(worker)) == 0) crowd.pause(worker, 10s);
    job.pass(15s);
    ASSERT_FALSE(job.cluster.ended());
    crowd.finish(worker, /*leaves=*/false);
    job.pass(5s);
    ASSERT_TRUE(job.cluster.ended());
  }
}

}  // namespace
}  // namespace holdfast::sim
