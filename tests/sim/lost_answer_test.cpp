#include <gtest/gtest.h>

#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

// The reader has heard that the block is on its way, and has no connection that could tell it more.
TEST(LostAnswer, AValueThatOnlyItsSenderKnowsToBeLostIsAskedForAgain) {
  Script job(Script::job(9, 4));
  const std::string block(kLargeValueBytes, 'x');
  ASSERT_EQ(job.finish(job.start(job.primary(), Op::kPut, block)).status, Status::kOk);
  job.faults.obstruct({job.primary()}, {job.client()}, {}, 20ms);

  const Outcome outcome = job.finish(job.start(job.client(), Op::kGet));
  EXPECT_EQ(job.cluster.count("dial_unanswered"), 1);
  EXPECT_EQ(outcome.status, Status::kOk);
  EXPECT_EQ(outcome.value.size(), block.size());
}

TEST(LostAnswer, AReaderOfABlockGoesOnAfterItsLinkBreaks) {
  Script job(Script::job(9, 4));
  const std::string block(size_t{1} << 20, 'x');
  ASSERT_EQ(job.finish(job.start(job.primary(), Op::kPut, block)).status, Status::kOk);
  const Script::Pending get = job.start(job.client(), Op::kGet);
  job.until_sent(job.primary(), "Piece");
  job.cluster.network().break_connection(job.cluster.process(job.client()),
                                         job.cluster.process(job.primary()), Lane::kBulk);

  const Outcome outcome = job.finish(get);
  EXPECT_GT(job.count("pieces_pulled_again"), 0);
  EXPECT_EQ(outcome.status, Status::kOk);
  EXPECT_EQ(outcome.value.size(), block.size());
}

}  // namespace
}  // namespace holdfast::sim
