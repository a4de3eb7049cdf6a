#include <gtest/gtest.h>

#include "client/recipes/ledger.h"
#include "tests/recipes/fake_job.h"

namespace holdfast::core {
namespace {

using ResultsByTask = std::map<int64_t, std::string>;

// Leaves every third task unfinished, and gives every other a result that is kept apart.
ResultsByTask finish_most(Ledger& ledger, int64_t claims, size_t large_bytes = 2000) {
  ResultsByTask results;
  for (int64_t count = 0; count < claims; ++count) {
    const TaskClaim claim = ledger.claim().value();
    if (claim.task % 3 == 0) continue;
    results[claim.task] =
        std::to_string(claim.task) + std::string(claim.task % 2 * large_bytes, 'x');
    ledger.finish(claim, results[claim.task]);
  }
  return results;
}

ResultsByTask results_in(const RecordBatch& batch) {
  ResultsByTask results;
  for (const auto& [task, value] : batch.records) results[task] = value.bytes();
  return results;
}

TEST(LedgerResults, EverySpanGivesTheFinishedTasksInIt) {
  FakeJob job;
  FakeProcess process(job, Member{});
  Ledger ledger(process, "l", 75, std::chrono::hours(1));
  const ResultsByTask all = finish_most(ledger, 60);
  for (int64_t first = 0; first < 75; first += 4) {
    for (int64_t end = first; end < 80; ++end) {
      const RecordBatch batch = ledger.pages().results(first, end);
      ASSERT_EQ(results_in(batch), ResultsByTask(all.lower_bound(first), all.lower_bound(end)));
      ASSERT_EQ(batch.next, std::min<int64_t>(end, 75));
    }
  }
}

TEST(LedgerResults, LargeOnesComeInBatchesOfBoundedSize) {
  FakeJob job;
  FakeProcess process(job, Member{});
  Ledger ledger(process, "l", 36, std::chrono::hours(1));
  const ResultsByTask all = finish_most(ledger, 36, size_t{8} << 20);
  const RecordBatch batch = ledger.pages().results(0, 36);
  EXPECT_LT(batch.next, 30);
  ResultsByTask read = results_in(batch);
  read.merge(results_in(ledger.pages().results(batch.next, 36)));
  EXPECT_TRUE(read == all);
}

TEST(LedgerResults, AReadThatRetiringOvertakesAtAnyStepIsWholeOrRefused) {
  for (int step = 0, calls = 0; step <= calls; ++step) {
    FakeJob job;
    FakeProcess worker(job, Member{});
    FakeProcess reader(job);
    Ledger ledger(worker, "l", 50, std::chrono::hours(1));
    const ResultsByTask all = finish_most(ledger, 40);
    LedgerPages pages(reader, "l", 50);
    calls = 0;
    reader.before_call = [&](const Call&) {
      if (calls++ == step) ledger.pages().retire();
      return FakeProcess::Fault::kNone;
    };
    try {
      EXPECT_EQ(results_in(pages.results(0, 50)), all) << step;
    } catch (const LedgerRetired&) {
      EXPECT_LT(step, calls);
    }
  }
}

}  // namespace
}  // namespace holdfast::core
