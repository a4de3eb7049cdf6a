// The memory that holders give to blocks under way, and when they say that they are full.
#include <gtest/gtest.h>

#include <set>

#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

constexpr size_t kMiB = size_t{1} << 20;

Job job_with(uint32_t nodes, size_t budget) {
  Job job = Script::job(nodes, 4);
  job.settings.memory_budget = budget;
  return job;
}

Script::Pending start_put(Script& job, Rank rank, const std::string& key, size_t bytes) {
  static int puts = 0;
  auto pending = std::make_shared<std::optional<Outcome>>();
  job.cluster.process(rank).call(
      {.op = Op::kPut,
       .key = key,
       .value = Value::hollow(std::to_string(++puts), bytes),
       .retry_for = 50s},
      [pending](std::optional<Outcome> end) { *pending = std::move(end); });
  return pending;
}

std::string key_of(const Script& job, Rank primary, std::string key) {
  while (job.view().primary(job.cluster.layout().range_of(key))->rank != primary) key += 'x';
  return key;
}

// The blocks of which a rank has asked for some bytes.
struct PulledBlocks : Observer {
  void on_send(const Process& from, Member /*to*/, const Envelope& envelope) override {
    const auto* transfer = std::get_if<TransferMessage>(&envelope.message);
    const Pull* pull = transfer != nullptr ? std::get_if<Pull>(transfer) : nullptr;
    if (pull != nullptr && pull->bytes > 0) by_rank[from.rank()].insert(pull->block);
  }
  std::map<Rank, std::set<BlockId>> by_rank;
};

TEST(Room, BlocksDoNotPileUpWhileOneFollowerLags) {
  PulledBlocks pulled;
  Script job(job_with(24, 64 * kMiB));
  job.cluster.watch(pulled);
  job.cluster.network().set_slowdown(job.cluster.layout().node_of(job.holder(3)), 10);
  const std::string key = key_of(job, job.primary(), "state");
  std::vector<Script::Pending> puts;
  for (Rank rank; rank.value < 24; rank = rank.next()) {
    for (int each = 0; each < 2; ++each) puts.push_back(start_put(job, rank, key, 8 * kMiB));
  }
  size_t most_held = 0;
  job.until([&] {
    const size_t done = std::ranges::count_if(puts, [](const auto& put) { return bool(*put); });
    for (const auto& [rank, blocks] : pulled.by_rank) {
      most_held = std::max(most_held, blocks.size() - std::min(blocks.size(), done));
    }
    return done == puts.size();
  });
  EXPECT_LE(most_held, 4);  // Two have room, and the answers to two may be on their way.
  for (const Script::Pending& put : puts) EXPECT_EQ(job.finish(put).status, Status::kOk);
}

// The followers of the first key hear late that its old value is gone.
TEST(Room, RoomThatAnAcknowledgedWriteHasFreedIsNotCalledFull) {
  for (const size_t old_bytes : {40 * kMiB, 20 * kMiB}) {
    Script job(job_with(5, 64 * kMiB));
    const std::string first = key_of(job, job.holder(0), "first");
    const std::string second = key_of(job, job.holder(1), "second");
    ASSERT_EQ(job.finish(start_put(job, job.client(), first, old_bytes)).status, Status::kOk);
    const size_t new_bytes = old_bytes == 40 * kMiB ? 1 : old_bytes;
    const Script::Pending overwrite = start_put(job, job.holder(0), first, new_bytes);
    ASSERT_EQ(job.finish(overwrite).status, Status::kOk);
    job.faults.obstruct({job.holder(0)}, {job.holder(2)}, 100ms, 1s);
    EXPECT_EQ(job.finish(start_put(job, job.client(), second, 20 * kMiB)).status, Status::kOk);
    EXPECT_EQ(job.finish(start_put(job, job.client(), second, 60 * kMiB)).status, Status::kFull);
  }
}

// The blocks that a rank has offered, less those that it has taken back or been let off.
struct OfferedBlocks : Observer {
  void on_send(const Process& /*from*/, Member /*to*/, const Envelope& envelope) override {
    const auto* reply = std::get_if<Reply>(&envelope.message);
    if (reply != nullptr && reply->block) open.insert(reply->block->block);
    const auto* transfer = std::get_if<TransferMessage>(&envelope.message);
    const auto* release = transfer != nullptr ? std::get_if<Release>(transfer) : nullptr;
    if (release != nullptr) open.erase(release->block);
  }
  std::set<BlockId> open;
};

TEST(Room, SlowReadersDoNotEachKeepAnotherOldValueInMemory) {
  OfferedBlocks offered;
  Job shape = job_with(16, 64 * kMiB);
  shape.model.node_bytes_per_second = 10e9 / 8;
  Script job(shape);
  job.cluster.watch(offered);
  const std::string key = key_of(job, job.primary(), "state");
  size_t served = 0;
  for (size_t place = 0; place < 12; ++place) {
    ASSERT_EQ(job.finish(start_put(job, job.primary(), key, 8 * kMiB)).status, Status::kOk);
    job.pass(100ms);
    EXPECT_LE(offered.open.size(), 4) << place;
    const Rank reader = job.outsider(place);
    job.cluster.network().set_slowdown(job.cluster.layout().node_of(reader), 300);
    job.cluster.process(reader).call(
        {.op = Op::kGet, .key = key, .retry_for = 50s},
        [&](std::optional<Outcome> end) { served += end && end->status == Status::kOk ? 1 : 0; });
    job.pass(10ms);
  }
  job.until([&] { return served == 12; });
}

TEST(Room, SlowWritersLeaveRoomForOtherBlocks) {
  Job shape = job_with(9, 1024 * kMiB);
  shape.model.node_bytes_per_second = 1e9 / 8;
  Script job(shape);
  const Rank slow = job.client();
  job.cluster.network().set_slowdown(job.cluster.layout().node_of(slow), 20);
  // The follower gets both values from primaries, so no slow sender is in its window.
  const Script::Pending first = start_put(job, slow, key_of(job, job.holder(0), "a"), 64 * kMiB);
  const Script::Pending second = start_put(job, slow, key_of(job, job.holder(1), "b"), 64 * kMiB);
  job.pass(2s);
  const std::string key = key_of(job, job.holder(2), "c");
  const Instant began = job.cluster.now();
  EXPECT_EQ(job.finish(start_put(job, job.holder(3), key, 8 * kMiB)).status, Status::kOk);
  EXPECT_LT(job.cluster.now() - began, 1s);
  EXPECT_FALSE(*first || *second);
}

TEST(Room, SlowWritersDoNotHoldTheirPrimarysWindow) {
  Job shape = job_with(9, 2048 * kMiB);
  shape.model.node_bytes_per_second = 1e9 / 8;
  Script job(shape);
  std::vector<Script::Pending> slow;
  for (const Rank rank : {job.outsider(0), job.outsider(1)}) {
    job.cluster.network().set_slowdown(job.cluster.layout().node_of(rank), 20);
    slow.push_back(start_put(job, rank, key_of(job, job.primary(), "slow"), 64 * kMiB));
  }
  const std::string key = key_of(job, job.primary(), "other");
  for (int put = 0; put < 20; ++put) {
    job.pass(200ms);
    const Instant began = job.cluster.now();
    ASSERT_EQ(job.finish(start_put(job, job.client(), key, kMiB)).status, Status::kOk);
    EXPECT_LT(job.cluster.now() - began, 1s) << put;
  }
  for (const Script::Pending& put : slow) EXPECT_EQ(job.finish(put).status, Status::kOk);
}

}  // namespace
}  // namespace holdfast::sim
