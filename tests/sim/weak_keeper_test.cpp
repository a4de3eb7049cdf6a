// All ranks read coded blocks at full speed, and one node cannot serve its share of the fragments.
#include "tests/sim/burst.h"
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

// With many ranks, each reader meets each of the weak node's keepers too seldom to avoid it.
TEST(WeakKeeper, ItsOwnPutsGetThroughWhileAllOthersRead) {
  constexpr uint32_t kRanksPerNode = 16;
  constexpr uint32_t kRanks = 8 * kRanksPerNode;
  constexpr uint32_t kBlocks = 8;
  Job shape = CodedScript::job();
  shape.sites = uniform_sites(8, kRanksPerNode, 2);
  shape.model.through_codec = false;
  shape.model.node_bytes_per_second = 50e6;
  shape.model.packet_bytes = 8948;
  CodedScript job(shape);
  BlockBurst fill(job, {.blocks = kBlocks, .block_bytes = 1 << 20, .retry_for = 60s});
  ASSERT_EQ(fill.run(Op::kPut, 60s).left, 0);
  job.cluster.network().set_slowdown(job.cluster.layout().node_of({0}), 3);

  // Rank 0 puts, its node's other ranks are idle, and all the rest get.
  std::map<Op, int> done;
  bool is_over = false;
  std::function<void(uint32_t, uint32_t)> call = [&](uint32_t rank, uint32_t turn) {
    const uint32_t owner = (rank + turn / kBlocks * 37) % kRanks;
    Call next{Op::kGet, fmt::format("burst/{}/{}", owner, turn % kBlocks)};
    if (rank == 0) next = {Op::kPut, "own", Value::hollow(std::to_string(turn), 1 << 20)};
    const Op op = next.op;
    job.cluster.process({rank}).call(std::move(next), [&, rank, turn, op](const auto& outcome) {
      if (is_over) return;
      done[op] += outcome && outcome->status == Status::kOk;
      job.cluster.agenda().after(1ms, [&, rank, turn] { call(rank, turn + 1); });
    });
  };
  for (uint32_t rank = kRanksPerNode; rank < kRanks; ++rank) call(rank, 0);
  job.pass(1s);
  call(0, 0);
  job.pass(4s);
  is_over = true;
  job.pass(kPromisedBound);
  EXPECT_GE(done[Op::kPut], 4);
  EXPECT_GE(done[Op::kGet], 1400);
  EXPECT_EQ(job.view().epoch(), Epoch{});
}

}  // namespace
}  // namespace holdfast::sim
