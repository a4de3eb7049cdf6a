// Bursts of blocks that the links cannot carry within one call's time.
#include "tests/sim/burst.h"

#include <gtest/gtest.h>

namespace holdfast::sim {
namespace {

constexpr double kBurstLinkBytesPerSecond = 25e6;

Job burst_job(uint32_t nodes, uint32_t ranks_per_node, uint64_t budget = uint64_t{1} << 30) {
  Job job = Script::job(nodes, 4);
  job.sites = uniform_sites(nodes, ranks_per_node, 1);
  job.settings.memory_budget = budget;
  job.model.node_bytes_per_second = kBurstLinkBytesPerSecond;
  job.model.packet_bytes = 8948;
  return job;
}

void expect_near_the_links_limit(const BlockBurst::Figures& figures) {
  EXPECT_EQ(figures.left, 0);
  EXPECT_LT(figures.bytes_ratio, 1.01);
  EXPECT_LT(figures.seconds, 1.25 * figures.busiest_link_bytes / kBurstLinkBytesPerSecond);
}

TEST(BlockBursts, EachByteCrossesEachLinkOnceAndTheLinksStayBusy) {
  for (const uint32_t batch : {1, 3}) {
    for (const Duration retry_for : {0s, 60s}) {
      SCOPED_TRACE(fmt::format("batches of {}, retry_for {}", batch, retry_for.count()));
      Script job(burst_job(6, 8));
      BlockBurst burst(job, {3, 4 << 20, batch, retry_for});
      expect_near_the_links_limit(burst.run(Op::kPut, 60s));
    }
  }
}

TEST(BlockBursts, GetsCrossEachLinkOnceAndKeepItBusy) {
  Script job(burst_job(6, 8));
  BlockBurst burst(job, {.blocks = 4, .block_bytes = 4 << 20, .batch = 4});
  ASSERT_EQ(burst.run(Op::kPut, 60s).left, 0);
  expect_near_the_links_limit(burst.run(Op::kGet, 60s));
}

TEST(BlockBursts, AStoreThatIsNearlyFullIsOverwritten) {
  Script job(burst_job(4, 8, uint64_t{96} << 20));
  BlockBurst burst(job, {.blocks = 3, .block_bytes = 4 << 20});
  ASSERT_EQ(burst.run(Op::kPut, 60s).left, 0);
  expect_near_the_links_limit(burst.run(Op::kPut, 60s));
}

TEST(BlockBursts, AllBlocksAreStoredThroughAFaultOfAnyNode) {
  for (const FaultKind fault : {FaultKind::kPause, FaultKind::kPartition}) {
    for (uint32_t node = 0; node < 6; ++node) {
      Script job(burst_job(6, 4));
      BlockBurst burst(job, {.blocks = 2, .block_bytes = 4 << 20});
      job.cluster.agenda().after(1400ms + node * 100ms, [&] {
        job.faults.apply(fault, job.faults.ranks_of(std::vector{NodeId{node}}), 2s);
      });
      EXPECT_EQ(burst.run(Op::kPut, 60s).left, 0) << node;
      EXPECT_EQ(burst.run(Op::kGet, 60s).left, 0) << node;
    }
  }
}

// The primary has all of the value, and the last follower only a part.
void lose_put_to_slow_follower(Script& job, const std::string& block) {
  ASSERT_EQ(job.put("old").status, Status::kOk);
  const NodeId slow = job.cluster.layout().node_of(job.holder(3));
  job.cluster.network().set_slowdown(slow, 8);
  ASSERT_EQ(job.put(block).status, Status::kUnavailable);
  job.cluster.network().set_slowdown(slow, 1);
}

TEST(BlockBursts, HoldersThatHadAllOfALatePutKeepIt) {
  Script job(burst_job(9, 1));
  const std::string block(size_t{6} << 20, 'b');
  lose_put_to_slow_follower(job, block);
  job.pass(5s);
  EXPECT_EQ(job.get(job.client()), "old");
  job.cluster.network().counts() = {};
  EXPECT_EQ(job.put(block).status, Status::kOk);
  EXPECT_LT(job.cluster.network().counts().bytes, block.size() / 2);
  EXPECT_TRUE(job.get(job.client()) == block);
}

// The repeat's origin says "unavailable" by itself, as it has sent no commit. After the longer
// pause the first upload has ended, and only the holders have kept its bytes.
TEST(BlockBursts, KeptBytesAloneNeverCompleteARepeatedPut) {
  for (const Span pause : {Span(100ms), Span(kResumeWithin + 100ms)}) {
    Script job(burst_job(9, 1));
    const std::string block(size_t{6} << 20, 'b');
    lose_put_to_slow_follower(job, block);
    const bool outlasts_upload = pause > kResumeWithin;
    if (outlasts_upload) job.pass(pause);
    job.faults.obstruct(job.faults.all_but({job.client()}), {job.client()}, {}, 3s);
    if (!outlasts_upload) job.pass(pause);  // The upload ends, unknown to its origin.
    EXPECT_EQ(job.put(block).status, Status::kUnavailable);
    EXPECT_GT(job.count(outlasts_upload ? "block_resumed" : "upload_resumed"), 0);
    job.pass(10s);
    EXPECT_EQ(job.get(job.primary()), "old");
  }
}

TEST(BlockBursts, APutThatIsOfferedAgainDoesNotSendItsValueAgain) {
  Script job(burst_job(9, 1));
  job.faults.slow_links({job.holder(3)}, 2, 1min);
  constexpr size_t kBytes = size_t{64} << 20;  // The primary has it after 2.7 s.
  const auto put = std::make_shared<std::optional<Outcome>>();
  job.cluster.network().counts() = {};
  job.cluster.process(job.client())
      .call({.op = Op::kPut,
             .key = Script::kKey,
             .value = Value::hollow("block", kBytes),
             .retry_for = 60s},
            [put](std::optional<Outcome> end) { *put = std::move(end); });
  EXPECT_EQ(job.finish(put).status, Status::kOk);
  EXPECT_GT(job.count("call_sent_again"), 0);
  EXPECT_LT(job.cluster.network().counts().bytes, 4.8 * kBytes);
}

}  // namespace
}  // namespace holdfast::sim
