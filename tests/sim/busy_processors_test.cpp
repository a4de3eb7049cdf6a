// Blocks beside small calls, on ranks that are short of processor time.
#include <fmt/format.h>

#include "testing/sim/network/hardware.h"
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

class BusyProcessors : public testing::Test {
 protected:
  static constexpr uint32_t kRanks = 32;

  static Job plan() {
    Job job = CodedScript::job();
    job.sites = uniform_sites(16, 2, 4);
    job.model.through_codec = false;
    job.model.packet_bytes = 8948;
    return job;
  }

  explicit BusyProcessors(const Job& launched = plan()) : job(launched) {}

  // Until `is_crowded` ends, every rank has a processor only after each wait.
  void crowd(Span wait) {
    is_crowded = true;
    for (const Rank rank : first_ranks(kRanks)) keep_waiting(rank, wait);
    job.pass(4s);
  }
  void keep_waiting(Rank rank, Span wait) {
    if (!is_crowded || !job.cluster.process(rank).live()) return;
    const Span pause = wait / 2 + dice.up_to(wait);
    job.faults.apply(FaultKind::kPause, {rank}, pause);
    job.cluster.agenda().after(pause + 1ms, [=, this] { keep_waiting(rank, wait); });
  }

  void keep_calling(Rank rank) {
    if (!job.cluster.process(rank).live()) return;
    const std::string key = fmt::format("small/{}", dice.up_to(1ms).count() % 100);
    job.cluster.process(rank).call(
        {Op::kPut, key, Value::copy_of("x")}, [this, began = job.cluster.now()](const auto& ended) {
          const bool is_done = ended && ended->status == Status::kOk;
          small_waits.push_back(is_done ? job.cluster.now() - began : Span::max());
        });
    job.cluster.agenda().after(100ms, [=, this] { keep_calling(rank); });
  }

  // Puts one block after the other, and repeats those that fail.
  void put_blocks(Rank rank, uint32_t count) {
    if (count == 0) return;
    const std::string key = fmt::format("block/{}/{}", rank.value, count);
    Value block = Value::hollow(key, 256 << 10);
    block.set_digest(block.checksum());
    job.cluster.process(rank).call({Op::kPut, key, block}, [=, this](const auto& ended) {
      if (!ended) return;
      if (ended->status == Status::kOk) stored_at.push_back(job.cluster.now());
      put_blocks(rank, count - (ended->status == Status::kOk ? 1 : 0));
    });
  }

  std::vector<Instant> stored_at;
  std::vector<Span> small_waits;
  bool is_crowded = false;
  Dice dice{1};
  CodedScript job;
};

TEST_F(BusyProcessors, ARankThatWaitsForOneIsSuspendedOnlyIfThatLasts) {
  const Rank rank{11};
  job.pass(3s);
  job.cluster.process(rank).starve();
  job.faults.apply(FaultKind::kPause, {rank}, 900ms);
  job.pass(10s);
  EXPECT_EQ(job.view().epoch().value, 0);
  job.faults.apply(FaultKind::kPause, {rank}, 10s);
  job.pass(2500ms);
  EXPECT_FALSE(job.view().is_up(rank));
}

TEST_F(BusyProcessors, ABurstCodesEachBlockOnce) {
  crowd(60ms);
  for (const Rank rank : first_ranks(kRanks)) put_blocks(rank, 4);
  job.until([&] { return stored_at.size() == 4 * kRanks; });
  EXPECT_EQ(job.count("block_coded"), 4 * kRanks);
}

TEST_F(BusyProcessors, ABlockKeepsItsPlaceInTheNodesLineBetweenItsTries) {
  crowd(60ms);
  const Rank first{0};
  const Rank mate = job.cluster.layout().ranks_of(job.cluster.layout().node_of(first)).back();
  job.faults.narrow_path({first}, job.faults.all_but({first, mate}), 2e6, kForGood);
  Value block = Value::hollow("large", 4 << 20);
  block.set_digest(block.checksum());
  const Call put{Op::kPut, "large", block};
  auto attempt = job.start(first, put);
  job.pass(200ms);
  const auto sent_by_mate = [&] { return job.cluster.process(mate).peer().stats().requests_sent; };
  const uint64_t sent_before = sent_by_mate();
  const auto other =
      job.start(mate, {.op = Op::kPut, .key = "other", .value = block, .retry_for = 30s});
  ASSERT_EQ(job.finish(attempt).status, Status::kUnavailable);
  job.pass(150ms);
  attempt = job.start(first, put);
  job.pass(200ms);
  EXPECT_EQ(sent_by_mate(), sent_before);
  job.finish(attempt);
  EXPECT_EQ(job.finish(other).status, Status::kOk);
}

// Here each message takes processor time.
class SlowProcessors : public BusyProcessors {
 protected:
  static Job slow_plan() {
    Job job = plan();
    job.settings = {};
    job.model = servers_on({.packet_bytes = 60000}, /*processor_slowdown=*/100);
    return job;
  }
  SlowProcessors() : BusyProcessors(slow_plan()) {}
};

TEST_F(SlowProcessors, StreamsOfBlocksLeaveSmallCallsQuick) {
  for (const Rank rank : first_ranks(kRanks)) put_blocks(rank, 1000);
  for (const Rank rank : first_ranks(kRanks)) keep_calling(rank);
  job.pass(3s);
  small_waits.clear();
  stored_at.clear();
  job.pass(10s);
  std::ranges::sort(small_waits);
  EXPECT_LT(small_waits[small_waits.size() / 2], 50ms);
  EXPECT_LT(small_waits.back(), 200ms);
  EXPECT_GT(stored_at.size(), 3500);
}

TEST_F(BusyProcessors, RewritesYieldToSmallCallsAndEndSoonAfterThem) {
  for (const Rank rank : first_ranks(kRanks)) put_blocks(rank, 8);
  job.until([&] { return stored_at.size() == 8 * kRanks; });
  for (const Rank rank : first_ranks(kRanks)) keep_calling(rank);
  crowd(40ms);
  job.faults.apply(FaultKind::kKill, {{10}, {11}, {20}, {21}}, kForGood);
  job.pass(15s);
  EXPECT_GT(job.count("block_rewritten"), 0);
  EXPECT_LT(job.count("block_rewritten"), stored_at.size() / 3);
  is_crowded = false;
  job.pass(6s);
  EXPECT_EQ(job.count("block_rewritten"), stored_at.size());
}

}  // namespace
}  // namespace holdfast::sim
