// A domain dies, and every range has unsafe blocks. So no crew is idle.
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

class UnsafeCrews : public testing::Test {
 protected:
  static constexpr uint32_t kNodes = 130;  // Enough for the narrowest budget.
  static constexpr uint32_t kBlocks = 5 * kNodes;

  static Job in_five_domains() {
    Job shape = CodedScript::job();
    shape.sites = uniform_sites(kNodes, 1, kNodes / 5);
    shape.model.through_codec = false;
    return shape;
  }
  void SetUp() override {
    for (uint32_t number = 0; number < kBlocks; ++number) {
      const std::string key = "block/" + std::to_string(number);
      Value block = Value::hollow(key, CodedScript::kBlockBytes);
      block.set_digest(block.checksum());
      ASSERT_EQ(job.finish(job.start(job.client(), {Op::kPut, key, block})).status, Status::kOk);
    }
  }
  void keep_waiting_for_processor(Rank rank) {
    if (!job.cluster.process(rank).live()) return;
    const Span pause = 20ms + dice.up_to(40ms);
    job.faults.apply(FaultKind::kPause, {rank}, pause);
    job.cluster.agenda().after(pause + 1ms, [=, this] { keep_waiting_for_processor(rank); });
  }
  // Ranks see a queue in the round trips of their calls.
  void pass_with_calls(Span span) {
    for (const Instant end = job.cluster.now() + span; job.cluster.now() < end; job.pass(500ms)) {
      for (const Rank rank : all) {
        Process& process = job.cluster.process(rank);
        if (!process.live()) continue;
        const std::string key = std::to_string(++calls % 500);
        process.call({Op::kPut, key, Value::copy_of("x")}, [](const auto& /*outcome*/) {});
      }
    }
  }
  // Returns a block that is still unsafe after 20 s. In a calm job none is after 7 s.
  std::string lose_a_domain() {
    pass_with_calls(4s);
    job.faults.apply(FaultKind::kKill, job.domain_of({0}), kForGood);
    EXPECT_NE(find_unsafe_block(job.cluster), "");
    pass_with_calls(20s);
    return find_unsafe_block(job.cluster);
  }

  const Ranks all = first_ranks(kNodes);
  uint32_t calls = 0;
  Dice dice{1};
  CodedScript job{in_five_domains()};
};

TEST_F(UnsafeCrews, DoNotWaitForIdleProcessors) {
  for (const Rank rank : all) keep_waiting_for_processor(rank);
  EXPECT_EQ(lose_a_domain(), "");
}

TEST_F(UnsafeCrews, DoNotWaitForADelayThatRepairHasNotCaused) {
  job.faults.obstruct(all, all, 40ms, kForGood);
  const std::string unsafe = lose_a_domain();
  ASSERT_NE(unsafe, "") << "All were safe. If bug 4542 is fixed, expect that.";
  GTEST_SKIP() << "Expected to fail: bug 4542. " << unsafe;
}

// A range that gave way to this delay would have one turn in 128 s.
TEST_F(UnsafeCrews, DoNotWaitForTurnsOfTheBudgetUnderALastingDelay) {
  job.faults.obstruct(all, all, 40ms, kForGood);
  lose_a_domain();
  int waited = 20;
  for (; waited < 100 && !find_block_outside_odds(job.cluster).empty(); waited += 2) {
    pass_with_calls(2s);
  }
  RecordProperty("seconds", waited);
  EXPECT_EQ(find_block_outside_odds(job.cluster), "");
}

}  // namespace
}  // namespace holdfast::sim
