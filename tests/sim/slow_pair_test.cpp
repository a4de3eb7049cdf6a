// In a job with few links, slow or dying nodes put blocks on one key.
#include <fmt/format.h>

#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

class WritersOfOneKey : public CodedScript {
 public:
  static Job job_in(uint32_t domains) {
    Job launched = CodedScript::job();
    launched.sites = uniform_sites(12, 1, domains);
    launched.settings.link_budget = 23;
    launched.model.through_codec = false;
    launched.model.node_bytes_per_second = 50e6;
    return launched;
  }

  explicit WritersOfOneKey(const Job& launched = job_in(3)) : CodedScript(launched) {
    for (const Member holder : view().range(range()).holders) std::erase(writers, holder.rank);
  }

  Call put_of(size_t bytes, Duration retry_for = {}) {
    Value block = Value::hollow(fmt::format("block {}", ++puts_), bytes);
    block.set_digest(block.checksum());
    return {.op = Op::kPut, .key = kKey, .value = block, .retry_for = retry_for};
  }

  Ranks writers = first_ranks(12);

 private:
  uint32_t puts_ = 0;
};

TEST(SlowPair, LeavesAPlaceForAHealthyWriter) {
  WritersOfOneKey job;
  const Ranks& writers = job.writers;
  const Instant end = job.cluster.now() + 8s;
  std::function<void(Rank)> keep_putting = [&](Rank rank) {
    if (job.cluster.now() >= end) return;
    job.cluster.process(rank).call(job.put_of(8 << 20),
                                   [&, rank](const auto&) { keep_putting(rank); });
  };
  for (const Rank slow : {writers[0], writers[1]}) {
    job.cluster.network().set_slowdown(job.cluster.layout().node_of(slow), 10);
    keep_putting(slow);
  }
  job.pass(3s);

  uint32_t stored = 0;
  for (uint32_t count = 0; count < 10; ++count) {
    job.cluster.process(writers[2]).call(job.put_of(256 << 10), [&](const auto& outcome) {
      stored += outcome && outcome->status == Status::kOk ? 1 : 0;
    });
    job.pass(400ms);
    EXPECT_EQ(stored, count + 1);
  }
  job.pass(5s);
}

TEST(SlowPair, GivesUpMemoryToAHealthyWriterAndStillEnds) {
  Job launched = WritersOfOneKey::job_in(12);
  launched.settings.memory_budget = 24 << 20;
  WritersOfOneKey job(launched);
  std::vector<Script::Pending> slow_puts;
  for (const Rank slow : {job.writers[0], job.writers[1]}) {
    Obstacle uplink{
        .from = std::vector(12, false), .to = std::vector(12, true), .bytes_per_second = 1e6};
    uplink.from[slow.value] = true;
    job.cluster.network().add(std::move(uplink));
    slow_puts.push_back(job.start(slow, job.put_of(8 << 20, 60s)));
  }
  job.pass(3s);
  EXPECT_EQ(job.finish(job.start(job.writers[2], job.put_of(8 << 20))).status, Status::kOk);
  EXPECT_GT(job.count("block_place_recalled"), 0);
  for (const auto& put : slow_puts) EXPECT_EQ(job.finish(put).status, Status::kOk);
}

TEST(SlowPair, OfKeepersIsLeftOutOfAStripeThatIsSafeWithoutIt) {
  WritersOfOneKey job(WritersOfOneKey::job_in(12));
  const Ranks slow = {job.writers[0], job.writers[1]};
  job.faults.narrow_path(slow, {job.writers[2]}, 0.5e6, kForGood);
  EXPECT_EQ(job.finish(job.start(job.writers[2], job.put_of(8 << 20))).status, Status::kOk);
  EXPECT_EQ(job.head().sure.size(), 10);
}

TEST(SlowWriter, GoesOnWithItsScatterBetweenTwoTries) {
  Job launched = WritersOfOneKey::job_in(3);
  launched.settings.memory_budget = 18 << 20;  // Too little to turn to whole copies.
  WritersOfOneKey job(launched);
  const Rank slow = job.writers[0];
  job.faults.narrow_path({slow}, job.faults.all_but({slow}), 3.2e6, kForGood);
  const Call put = job.put_of(8 << 20);
  for (int tries = 0; tries < 2; ++tries) {
    ASSERT_EQ(job.finish(job.start(slow, put)).status, Status::kUnavailable);
  }
  job.pass(1800ms);
  const auto repeat = job.start(slow, put);
  job.pass(50ms);
  EXPECT_TRUE(repeat->has_value());
  EXPECT_EQ(job.finish(repeat).status, Status::kOk);
}

TEST(DeadWriters, HoldNoPlaceOnceTheyAreSuspended) {
  WritersOfOneKey job;
  const Ranks doomed(job.writers.begin(), job.writers.begin() + 3);
  for (const Rank rank : doomed)
    job.cluster.process(rank).call(job.put_of(8 << 20, 60s), [](const auto&) {});
  job.pass(20ms);
  job.faults.apply(FaultKind::kPowerLoss, doomed, kForGood);
  job.until([&] { return job.view().suspended().size() == doomed.size(); });
  const auto put = job.start(job.writers.back(), job.put_of(256 << 10));
  job.pass(200ms);
  EXPECT_TRUE(put->has_value());
  EXPECT_EQ(job.finish(put).status, Status::kOk);
}

}  // namespace
}  // namespace holdfast::sim
