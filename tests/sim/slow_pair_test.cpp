// In a job with few links, two slow nodes keep putting blocks on one key.
#include <fmt/format.h>

#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

TEST(SlowPair, LeavesAPlaceForAHealthyWriter) {
  Job launched = CodedScript::job();
  launched.sites = uniform_sites(12, 1, 3);
  launched.settings.link_budget = 23;
  launched.model.through_codec = false;
  launched.model.node_bytes_per_second = 50e6;
  CodedScript job(launched);
  Ranks writers = first_ranks(12);
  for (const Member holder : job.view().range(job.range()).holders)
    std::erase(writers, holder.rank);

  uint32_t puts = 0;
  const auto put_of = [&](size_t bytes) {
    Value block = Value::hollow(fmt::format("block {}", ++puts), bytes);
    block.set_digest(block.checksum());
    return Call{Op::kPut, Script::kKey, block};
  };
  const Instant end = job.cluster.now() + 8s;
  std::function<void(Rank)> keep_putting = [&](Rank rank) {
    if (job.cluster.now() >= end) return;
    job.cluster.process(rank).call(put_of(8 << 20), [&, rank](const auto&) { keep_putting(rank); });
  };
  for (const Rank slow : {writers[0], writers[1]}) {
    job.cluster.network().set_slowdown(job.cluster.layout().node_of(slow), 10);
    keep_putting(slow);
  }
  job.pass(3s);

  uint32_t stored = 0;
  for (uint32_t count = 0; count < 10; ++count) {
    job.cluster.process(writers[2]).call(put_of(256 << 10), [&](const auto& outcome) {
      stored += outcome && outcome->status == Status::kOk ? 1 : 0;
    });
    job.pass(400ms);
    EXPECT_EQ(stored, count + 1);
  }
  job.pass(5s);
}

}  // namespace
}  // namespace holdfast::sim
