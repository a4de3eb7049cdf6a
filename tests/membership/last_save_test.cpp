#include <gmock/gmock.h>

#include "troupe.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

// Eight ranks of a job that saves itself. All but the last have called close.
class LastSnapshot : public testing::Test {
 protected:
  LastSnapshot() {
    job.run(1s);
    for (uint32_t rank = 0; rank < 7; ++rank) finish({rank});
    job.run(1s);
  }

  void finish(Rank rank, Op op = Op::kClose) { job.call(rank, {.op = op, .timeout = 1000s}); }
  bool seals() {
    return job.run_until([&] { return job.view().awaits_last_save(); }) < 60s;
  }
  bool closes(Duration limit = 60s) {
    return job.run_until([&] { return job.view().closing(); }, limit) < limit;
  }
  void report(Rank rank, Epoch sealed_in, const std::string& failure = "") {
    job.run(1s);
    job.call(rank, {.op = Op::kSaved, .value = encode_value(SaveReport{sealed_in, failure})});
  }

  Troupe job{uniform_sites(8, 1, 2), 384, {.series = {.directory = "/saved"}}};
};

TEST_F(LastSnapshot, TheJobClosesOnlyOnceARankHasReportedOnIt) {
  EXPECT_FALSE(job.view().is_sealed());
  const Generation before = job.view().range({3}).generation;
  finish({7});
  ASSERT_TRUE(seals());
  EXPECT_GT(job.view().range({3}).generation, before) << "that fences the primary's writes";
  EXPECT_FALSE(closes());
  EXPECT_TRUE(job.outcomes.empty());
  report({5}, job.view().last_save().sealed_in, "the disk is full");
  ASSERT_TRUE(closes());
  EXPECT_EQ(job.view().last_save().failure, "the disk is full");
}

TEST_F(LastSnapshot, ItIsOwedThoughTheLastRankLeavesAndTheLowestDies) {
  finish({7}, Op::kLeave);
  ASSERT_TRUE(seals());
  const Epoch sealed_in = job.view().last_save().sealed_in;
  job.set({{0}}, State::kKilled);
  EXPECT_FALSE(closes());
  report({1}, sealed_in);
  EXPECT_TRUE(closes());
}

TEST_F(LastSnapshot, ARankThatJoinsMeanwhileCallsForAnother) {
  job.set({{7}}, State::kKilled);
  ASSERT_TRUE(seals());
  const Epoch first = job.view().last_save().sealed_in;
  ASSERT_EQ(job.restart({7}, {2}), Status::kOk);
  EXPECT_FALSE(job.view().is_sealed());
  finish({7});
  ASSERT_TRUE(seals());
  report({0}, first);
  EXPECT_FALSE(closes(10s)) << "the first save lacks what the restart wrote";
  report({0}, job.view().last_save().sealed_in);
  EXPECT_TRUE(closes());
}

TEST_F(LastSnapshot, NoRankDelaysOrLiftsASealForGood) {
  job.call({3}, {.op = Op::kSeal});
  ASSERT_TRUE(seals());
  const Epoch sealed_in = job.view().last_save().sealed_in;
  job.set({{7}}, State::kKilled);
  job.run(5s);
  ASSERT_EQ(job.restart({7}, {2}), Status::kOk);
  EXPECT_TRUE(job.view().is_sealed());
  report({0}, sealed_in);
  EXPECT_FALSE(closes(10s)) << "rank 7 has yet to call close";
  EXPECT_TRUE(job.view().is_sealed());
  finish({7});
  ASSERT_TRUE(closes());
  EXPECT_EQ(job.view().last_save().sealed_in, sealed_in);
}

}  // namespace
}  // namespace holdfast::core
