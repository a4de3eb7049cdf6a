// A put leaves slow keepers out, and 5% of a large job's nodes then die.
#include "protocol/kademlia/odds.h"
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

class ThinStripe : public testing::Test {
 protected:
  static constexpr uint32_t kNodes = 200;

  static Job shape() {
    Job job = CodedScript::job();
    job.sites = uniform_sites(kNodes, 1, 8);
    job.model.through_codec = false;
    job.model.node_bytes_per_second = 100e6;
    return job;
  }

  ThinStripe() {
    EXPECT_EQ(job.put(CodedScript::block(1)).status, Status::kOk);
    job.pass(1s);
    // As many as promise 1 can do without, and then some that the 5% will take.
    const Head head = job.head();
    const uint32_t spare = head.code().parity - 2;
    absent = job.plain_keepers(spare + 3);
    victims.assign(absent.begin() + spare, absent.end());
    absent.resize(spare);
    EXPECT_LE(victims.size(), five_percent_of(kNodes));
  }

  void set_slowdown(double factor) {
    for (const Rank rank : absent) {
      job.cluster.network().set_slowdown(job.cluster.layout().node_of(rank), factor);
    }
  }

  void put_until_stored() {
    int tries = 1;
    while (job.put(block).status != Status::kOk) ASSERT_LT(++tries, 10);
  }

  bool keeps_odds() {
    const Head head = job.head();
    const auto rows = static_cast<uint32_t>(job.stripes()[head.name]);
    return keeps_the_odds(job.cluster.layout(), rows, rows - head.data_rows);
  }

  void keep_waiting_for_processor(Rank rank) {
    const Span pause = 20ms + dice.up_to(40ms);
    job.faults.apply(FaultKind::kPause, {rank}, pause);
    job.cluster.agenda().after(pause + 1ms, [=, this] { keep_waiting_for_processor(rank); });
  }

  Dice dice{1};
  CodedScript job{shape()};
  const std::string block = CodedScript::block(2, 4'000'000);
  Ranks absent;
  Ranks victims;
};

TEST_F(ThinStripe, IsNotAcknowledgedWhileItsSlowKeepersAnswer) {
  set_slowdown(400);
  put_until_stored();
  EXPECT_TRUE(keeps_odds());
  job.faults.apply(FaultKind::kKill, victims, 1h);
  job.faults.apply(FaultKind::kPause, {job.client()}, 3s);
  set_slowdown(1);
  job.pass(5s);
  EXPECT_TRUE(job.reads(job.primary(), block));
}

TEST_F(ThinStripe, OfSilentKeepersOutlivesDeathsJustAfterTheirReturn) {
  job.faults.apply(FaultKind::kPause, absent, 4s);
  put_until_stored();
  job.pass(8s);
  job.faults.apply(FaultKind::kKill, victims, 1h);
  job.pass(5s);
  ASSERT_FALSE(job.reads(job.primary(), block)) << "If bug 4800 is fixed, expect the block.";
  GTEST_SKIP() << "Expected to fail: bug 4800.";
}

TEST_F(ThinStripe, OfSilentKeepersIsRewrittenThoughTheJobIsBusy) {
  job.faults.apply(FaultKind::kPause, absent, 4s);
  put_until_stored();
  job.pass(8s);
  ASSERT_FALSE(keeps_odds());
  // The primary sees a queue in the round trips of its calls.
  keep_waiting_for_processor(job.primary());
  for (int call = 0; call < 60; ++call) {
    job.cluster.process(job.primary())
        .call({Op::kPut, std::to_string(call), Value::copy_of("x")}, [](const auto&) {});
    job.pass(500ms);
  }
  EXPECT_TRUE(keeps_odds());
}

}  // namespace
}  // namespace holdfast::sim
