// A block's primary is too weak to do its callers' work.
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

TEST(WeakPrimary, LeavesCodingToCallersWhileItsHostTakesItsTime) {
  CodedScript job(CodedScript::job(/*has_few_links=*/true));
  uint32_t seed = 0;
  for (const double stolen : {0.3, 0.2}) {
    job.cluster.process(job.primary()).count_as_stolen(stolen);
    const std::string block = CodedScript::block(++seed);
    ASSERT_EQ(job.put(block).status, Status::kOk);
    EXPECT_TRUE(job.reads(job.client(), block));
    EXPECT_EQ(job.count("scatter_by_origin"), 1);
    EXPECT_EQ(job.count("gather_by_reader"), 1);
  }
  EXPECT_EQ(job.count("scatter_by_primary"), 1);
}

TEST(WeakPrimary, ReadersThatItHasFailedGatherForThemselves) {
  constexpr uint32_t kRanksPerNode = 8;
  Job shape = CodedScript::job();
  shape.sites = uniform_sites(16, kRanksPerNode, 4);
  shape.model.through_codec = false;
  shape.model.node_bytes_per_second = 50e6;
  shape.model.packet_bytes = 8948;
  CodedScript job(shape);
  Value block = Value::hollow("block", 8 << 20);
  block.set_digest(block.checksum());
  ASSERT_EQ(job.finish(job.start(job.client(), {Op::kPut, "block", block})).status, Status::kOk);

  const Layout& layout = job.cluster.layout();
  const Rank primary = job.view().primary(layout.range_of("block")).value_or(Member{}).rank;
  const auto ranks_beyond = [&](uint32_t nodes) {
    return layout.ranks_of({(layout.node_of(primary).value + nodes) % 16});
  };
  // These make the block hot, so the primary has it.
  for (const Rank rank : ranks_beyond(4)) job.start(rank, {Op::kGet, "block"});
  job.pass(1s);

  bool is_over = false;
  std::function<void()> wait_for_processor = [&] {
    if (is_over) return;
    job.faults.apply(FaultKind::kPause, {primary}, 20ms);
    job.cluster.agenda().after(21ms, wait_for_processor);
  };
  wait_for_processor();
  job.pass(2s);
  job.cluster.network().set_slowdown(layout.node_of(primary), 100);

  uint32_t done = 0;
  std::function<void(Rank)> get = [&](Rank rank) {
    job.cluster.process(rank).call({Op::kGet, "block"}, [&, rank](const auto& outcome) {
      if (is_over) return;
      if (outcome && outcome->status == Status::kOk) return void(++done);
      job.cluster.agenda().after(1ms, [&, rank] { get(rank); });
    });
  };
  for (const Rank rank : ranks_beyond(8)) get(rank);
  job.pass(5s);
  is_over = true;
  EXPECT_EQ(done, kRanksPerNode);
  job.pass(kPromisedBound);
}

}  // namespace
}  // namespace holdfast::sim
