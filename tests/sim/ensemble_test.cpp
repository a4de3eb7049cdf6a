#include <gtest/gtest.h>

#include "sim/cluster.h"
#include "sim/ensemble/ensemble_costs.h"
#include "sim/ensemble/ensemble_trial.h"

namespace holdfast::sim {
namespace {

TEST(Ensemble, ItsCallsKeepTheirPromisesThroughFaults) {
  std::map<std::string_view, uint64_t> counts;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    EXPECT_NO_THROW(try_ensemble(seed, counts)) << "seed " << seed;
  }
  for (const char* path : {"finish_lost", "ledger_retired", "barrier_without_a_rank",
                           "array_in_chunks", "checkpoint_refused", "checkpoint_read"}) {
    EXPECT_GT(counts[path], 0) << path;
  }
}

TEST(Ensemble, ALedgerCostsLittleMoreThanAClaimAndAFinishAndHasNoHotKey) {
  const EnsembleCosts costs = measure_ensemble(8, 40'000'000, 200);
  EXPECT_EQ(costs.finished, 64 * 200);
  EXPECT_LT(costs.calls, costs.finished * 5 / 2);
  EXPECT_LT(costs.busiest_key_calls, 100);
}

}  // namespace
}  // namespace holdfast::sim
