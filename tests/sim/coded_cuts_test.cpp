// Coded blocks whose primary reaches its followers, but not all the keepers.
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

class CutKeepers : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(job.put(block).status, Status::kOk);
    job.pass(100ms);
  }
  void cut_primary_from(const Ranks& keepers) {
    job.faults.obstruct({primary}, keepers, {}, 60s);
    job.faults.obstruct(keepers, {primary}, {}, 60s);
  }
  bool reads_within(int tries, Rank reader) {
    while (tries-- > 0) {
      const Outcome got = job.finish(job.start(reader, Op::kGet));
      if (got.status == Status::kOk) return got.value.bytes() == block;
    }
    return false;
  }

  CodedScript job;
  const std::string block = CodedScript::block(1);
  const Rank primary = job.primary();
};

TEST_F(CutKeepers, NobodyIsSuspendedWhileEnoughAreWithinReach) {
  cut_primary_from(job.plain_keepers(6));
  EXPECT_TRUE(reads_within(1, primary));
  job.pass(5s);
  EXPECT_TRUE(job.view().suspended().empty());
}

TEST_F(CutKeepers, ThePrimaryReadsAgainThoughTooManyAreCut) {
  cut_primary_from(job.plain_keepers(9));
  EXPECT_TRUE(reads_within(4, primary));
}

TEST_F(CutKeepers, SoDoesAReaderWhoseCallsComeByHops) {
  const Ranks keepers = job.plain_keepers(9);
  cut_primary_from(keepers);
  EXPECT_TRUE(reads_within(4, keepers[0]));
}

}  // namespace
}  // namespace holdfast::sim
