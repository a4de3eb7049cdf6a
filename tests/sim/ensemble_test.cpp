#include <gtest/gtest.h>
#include <sched.h>

#include "testing/sim/cluster.h"
#include "testing/sim/ensemble/ensemble_costs.h"
#include "testing/sim/ensemble/ensemble_trial.h"

namespace holdfast::sim {
namespace {

// The programs' threads take turns, which is many times quicker on one core than across idle ones.
class Ensemble : public testing::Test {
 protected:
  Ensemble() {
    sched_getaffinity(0, sizeof allowed_, &allowed_);
    cpu_set_t one{};
    CPU_SET(sched_getcpu(), &one);
    sched_setaffinity(0, sizeof one, &one);
  }
  ~Ensemble() override { sched_setaffinity(0, sizeof allowed_, &allowed_); }

 private:
  cpu_set_t allowed_{};
};

TEST_F(Ensemble, ItsCallsKeepTheirPromisesThroughFaults) {
  std::map<std::string_view, uint64_t> counts;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    EXPECT_NO_THROW(try_ensemble(seed, counts)) << "seed " << seed;
  }
  for (const char* path :
       {"finish_lost", "ledger_retired", "barrier_without_a_rank", "array_in_chunks",
        "death_in_upload", "checkpoint_refused", "checkpoint_too_old", "checkpoint_read",
        "life_named", "life_of_all_ranks", "life_refused", "life_step_read", "life_went_back"}) {
    EXPECT_GT(counts[path], 0) << path;
  }
}

TEST_F(Ensemble, ALedgerCostsLittleMoreThanAClaimAndAFinishAndHasNoHotKey) {
  const EnsembleCosts costs = measure_ensemble(8, 40'000'000, 200);
  EXPECT_EQ(costs.finished, 64 * 200);
  EXPECT_LT(costs.calls, costs.finished * 5 / 2);
  EXPECT_LT(costs.busiest_key_calls, 100);
  EXPECT_LT(costs.claim, 2 * costs.put_if);
}

TEST_F(Ensemble, IdleRanksDoNotAllWatchALedgersLastTask) {
  const EnsembleCosts costs = measure_ensemble(32, 1024, 1024, 10s);
  EXPECT_EQ(costs.finished, 1024);
  EXPECT_LT(costs.busiest_key_calls, 4000) << costs.busiest_key;
  EXPECT_LT(costs.ledger, 10s + 50ms);
}

}  // namespace
}  // namespace holdfast::sim
