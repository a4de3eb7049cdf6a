// A put leaves slow keepers out, and 5% of a large job's nodes then die.
#include "protocol/kademlia/odds.h"
#include "testing/sim/checks/fragments.h"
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

  // These two go by the fragments that keepers really have.
  bool keeps_odds() {
    return !job.head().rows.empty() && is_readable(job.cluster, job.head()) &&
           find_block_outside_odds(job.cluster).empty();
  }
  size_t spare_rows() { return job.stripes()[job.head().name] - job.head().data_rows; }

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
  EXPECT_TRUE(job.reads(job.primary(), block));
}

TEST_F(ThinStripe, IsCodedAgainForTheKeepersThatThePutReaches) {
  job.faults.drop_large_packets({job.client(), job.primary()}, absent, kForGood);
  put_until_stored();
  EXPECT_TRUE(keeps_odds());
  EXPECT_EQ(job.count("block_stored_whole"), 0);
}

TEST_F(ThinStripe, IsNeverRewrittenIntoAThinnerOne) {
  put_until_stored();
  job.pass(1s);
  job.faults.drop_large_packets({job.primary()}, absent, kForGood);
  job.faults.apply(FaultKind::kKill, victims, kForGood);
  const size_t before = spare_rows();
  for (int step = 0; step < 100; ++step) {
    job.pass(100ms);
    ASSERT_GE(spare_rows(), before);
  }
  EXPECT_TRUE(keeps_odds());
}

TEST_F(ThinStripe, OfDeadKeepersIsRewrittenThoughTheJobIsBusy) {
  put_until_stored();
  job.pass(8s);
  job.faults.apply(FaultKind::kKill, absent, kForGood);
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

TEST(UnconfirmedRows, DoNotPutOffTheRewriteOfABlockThatTwoCrashesCouldLose) {
  Job shape = CodedScript::job();
  shape.sites = uniform_sites(16, 1, 0);
  CodedScript job(shape);
  ASSERT_EQ(job.put(CodedScript::block(1)).status, Status::kOk);
  job.faults.drop_large_packets({job.client()}, job.plain_keepers(2), kForGood);
  ASSERT_EQ(job.put(CodedScript::block(2)).status, Status::kOk);
  ASSERT_EQ(job.head().sure.size(), job.head().data_rows + 2);
  job.pass(3s);
  job.faults.apply(FaultKind::kKill, {job.holder(1)}, kForGood);
  ASSERT_NE(find_unsafe_block(job.cluster), "");
  job.pass(1s);
  EXPECT_EQ(find_unsafe_block(job.cluster), "");
}

TEST(ASettle, DoesNotConfirmABlockThatIsLost) {
  CodedScript job;
  ASSERT_EQ(job.put(CodedScript::block(1)).status, Status::kOk);
  const Ranks keepers = job.plain_keepers(7);
  const StripeName first = job.head().name;
  const Rank writer = job.client();
  const auto put = job.start(writer, Op::kPut, CodedScript::block(2));
  job.until([&] { return job.head().name != first; });
  job.cluster.network().break_connection(job.cluster.process(job.primary()),
                                         job.cluster.process(writer), Lane::kSmall);
  job.faults.apply(FaultKind::kKill, keepers, 100ms);
  const Outcome unknown = job.finish(put);
  ASSERT_EQ(unknown.status, Status::kUnknown);
  job.pass(5s);
  EXPECT_EQ(job.finish(job.start(writer, Op::kSettle, "", unknown.ticket)).status,
            Status::kUnknown);
}

}  // namespace
}  // namespace holdfast::sim
