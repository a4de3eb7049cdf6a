// Old values that snapshots keep: they stay within the budget, and never make a store full.
#include "testing/sim/faults/slow_snapshots.h"
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

struct HeldMemory : testing::TestWithParam<bool> {
  static constexpr uint64_t kBudget = uint64_t{8} << 20;

  static Job launched() {
    Job job = Script::job(7, GetParam() ? 0 : 3);
    job.codes_blocks = GetParam();
    job.settings.memory_budget = kBudget;
    return job;
  }

  HeldMemory() {
    for (int number = 0, refused = 0; refused < 20; ++number) {
      put(number) == Status::kOk ? stored.push_back(number) : void(++refused);
    }
  }

  Status put(int number) { return write(Op::kPut, number); }
  Status write(Op op, int number) {
    std::optional<Status> status;
    job.cluster.process({0}).call(
        {.op = op,
         .key = std::to_string(number),
         .value = Value::copy_of(std::string(op == Op::kPut ? 200'000 : 0, 'v')),
         .retry_for = 60s},
        [&](const std::optional<Outcome>& end) {
          status = end.value_or(Outcome{Status::kClosed}).status;
        });
    job.cluster.agenda().run_until([&] { return status.has_value(); }, 70s);
    for (const Process& process : job.cluster.processes()) {
      if (process.live()) most_bytes = std::max(most_bytes, bytes_of(process.peer()));
    }
    return status.value_or(Status::kTimeout);
  }

  static uint64_t bytes_of(const Peer& peer) {
    uint64_t bytes = 0;
    for (const auto& [name, fragment] : peer.keeper().fragments()) bytes += fragment.bytes.size();
    for (RangeId id; id.value < peer.view().layout().size(); id = id.next()) {
      const Replica* replica = peer.replica(id);
      if (replica != nullptr) bytes += replica->memory_bytes() + replica->cuts.memory_bytes();
    }
    return bytes;
  }

  void overwrite_all() {
    for (const int number : stored) ASSERT_EQ(put(number), Status::kOk) << number;
  }

  CodedScript job{launched()};
  std::vector<int> stored;
  uint64_t most_bytes = 0;
};

TEST_P(HeldMemory, AFirstCutIsGivenUpAtTheBudget) {
  SlowSnapshots snapshots(job.cluster, 20s, 0s);
  job.pass(50ms);
  overwrite_all();
  EXPECT_LE(most_bytes, kBudget);
  EXPECT_GT(job.count("cut_given_up_for_room"), 0);
}

TEST_P(HeldMemory, WritesWaitForALaterCutWhileItIsRead) {
  SlowSnapshots snapshots(job.cluster, 500ms, 3s);
  job.pass(50ms);
  overwrite_all();
  job.until([&] { return snapshots.saved() >= 7; });
  EXPECT_LE(most_bytes, kBudget);
  EXPECT_EQ(job.count("cut_given_up_for_room"), 0);
}

TEST_P(HeldMemory, WritesDoNotWaitForAStuckDisk) {
  SlowSnapshots snapshots(job.cluster, 1h, 30s);
  job.pass(50ms);
  const Instant began = job.cluster.now();
  overwrite_all();
  EXPECT_LT(job.cluster.now() - began, 20s);
  EXPECT_LE(most_bytes, kBudget);
}

TEST_P(HeldMemory, ErasingMakesRoomThoughACutKeepsTheValues) {
  SlowSnapshots snapshots(job.cluster, 500ms, 3s);
  job.pass(50ms);
  for (const int number : stored) {
    ASSERT_EQ(write(Op::kErase, number), Status::kOk);
  }
  stored.resize(stored.size() * 3 / 4);
  overwrite_all();
  EXPECT_LE(most_bytes, kBudget);
}

TEST_P(HeldMemory, AFullStoreIsOverwrittenAfterACrash) {
  job.faults.apply(FaultKind::kKill, {Rank{6}}, kForGood);
  job.pass(3s);
  overwrite_all();
}

INSTANTIATE_TEST_SUITE_P(CodedOrWhole, HeldMemory, testing::Bool());

}  // namespace
}  // namespace holdfast::sim
