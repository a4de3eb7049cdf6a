// Large values that move piece by piece.
#include <gtest/gtest.h>

#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

std::string patterned_block(size_t bytes) {
  std::string block(bytes, 0);
  for (size_t index = 0; index < bytes; ++index) block[index] = static_cast<char>(index * 7 / 1021);
  return block;
}

Job slow_job(double gigabits) {
  Job job = Script::job(9, 4);
  job.model.node_bytes_per_second = gigabits * 1e9 / 8;
  return job;
}

// An origin that is itself a holder must not have to send it twice.
TEST(Transfer, ABlockTakesAboutOneTransferFromAnyOrigin) {
  const std::string block = patterned_block(size_t{16} << 20);
  for (size_t origin = 0; origin <= 4; ++origin) {
    Script job(slow_job(1));
    const Instant began = job.cluster.now();
    const Rank rank = origin < 4 ? job.holder(origin) : job.client();
    ASSERT_EQ(job.finish(job.start(rank, Op::kPut, block)).status, Status::kOk);
    EXPECT_LT(job.cluster.now() - began, 210ms) << origin;  // One transfer takes 140 ms.
    EXPECT_TRUE(job.get(job.client()) == block);
  }
}

TEST(Transfer, ABlockThatTheLinksCannotCarryInTimeIsUnavailableAndNotUnknown) {
  Script job(slow_job(0.05));
  ASSERT_EQ(job.put("old").status, Status::kOk);
  EXPECT_EQ(job.put(patterned_block(size_t{16} << 20)).status, Status::kUnavailable);
  const Instant quiet_by = job.cluster.now() + 500ms + kCallDeadline;  // It awaits a repeat.
  job.pass(500ms);
  EXPECT_EQ(job.get(job.client()), "old");
  job.pass(5s + kResumeWithin);
  EXPECT_LE(job.cluster.network().last_bulk_arrival(), quiet_by);
  EXPECT_EQ(job.get(job.client()), "old");
}

TEST(Transfer, ABrokenLinkAnywhereInTheChainCostsOnlyItsPieces) {
  const std::string block = patterned_block(size_t{16} << 20);
  for (size_t link = 0; link < 4; ++link) {
    Script job(slow_job(1));
    const Instant began = job.cluster.now();
    const Script::Pending put = job.start(job.client(), Op::kPut, block);
    job.pass(100ms);
    job.cluster.network().break_connection(
        job.cluster.process(link == 0 ? job.client() : job.holder(link - 1)),
        job.cluster.process(job.holder(link)), Lane::kBulk);
    ASSERT_EQ(job.finish(put).status, Status::kOk);
    EXPECT_GT(job.count("pieces_pulled_again"), 0) << link;
    EXPECT_LT(job.cluster.now() - began, 220ms) << link;
    EXPECT_TRUE(job.get(job.client()) == block);
  }
}

TEST(Transfer, DroppedSmallMessagesCostNoPieces) {
  Script job(slow_job(1));
  const Script::Pending put = job.start(job.client(), Op::kPut, patterned_block(size_t{16} << 20));
  auto& primary = const_cast<Peer&>(job.cluster.process(job.primary()).peer());
  for (int reports = 0; reports < 10; ++reports) {
    job.pass(10ms);
    for (const Rank other : {job.client(), job.holder(1), job.holder(3)}) {
      primary.link_lost({other}, LinkLoss::kSmallQueueFull);
    }
  }
  ASSERT_EQ(job.finish(put).status, Status::kOk);
  EXPECT_EQ(job.count("pieces_pulled_again"), 0);
}

// The primary offers the value again, after the first follower has let go of it.
TEST(Transfer, ASlowFollowerDoesNotBeginItsBlockASecondTime) {
  Script job(slow_job(1));
  job.cluster.network().set_slowdown(job.cluster.layout().node_of(job.holder(3)), 7);
  ASSERT_EQ(job.put(patterned_block(size_t{16} << 20)).status, Status::kOk);
  job.pass(1s);
  EXPECT_EQ(job.count("block_offered_again"), 1);
  EXPECT_EQ(job.count("block_too_late"), 0);
}

TEST(Transfer, APutOutlivesTheLossOfAnyHolderInMidChain) {
  const std::string block = patterned_block(size_t{16} << 20);
  for (size_t lost = 0; lost < 4; ++lost) {
    Script job(slow_job(1));
    const Script::Pending put = job.start(job.client(), Op::kPut, block);
    job.pass(70ms);
    job.faults.apply(FaultKind::kPowerLoss, {job.holder(lost)}, kForGood);
    ASSERT_EQ(job.finish(put).status, Status::kOk) << lost;
    EXPECT_TRUE(job.get(job.client()) == block);
  }
}

TEST(Transfer, APutDoesNotFailForALearnerThatHasJustBeenAdded) {
  const std::string block = patterned_block(size_t{1} << 20);
  for (int delay = 0; delay < 40; ++delay) {
    Script job(slow_job(1));
    job.faults.apply(FaultKind::kKill, {job.holder(3)}, kForGood);
    job.pass(delay * 100us);
    EXPECT_EQ(job.put(block).status, Status::kOk) << delay;
    EXPECT_EQ(job.count("value_restaged"), 0) << delay;
  }
}

struct Stampede {
  size_t failed = 0;
  Span took;
  double transfers = 0;  // All that crossed the network, in blocks.
};

Stampede get_from_all(Script& job, size_t bytes) {
  job.cluster.network().counts() = {};
  const Instant began = job.cluster.now();
  std::vector<Script::Pending> gets;
  for (Rank rank; rank.value < job.cluster.layout().size(); rank = rank.next()) {
    gets.push_back(job.start(rank, Op::kGet));
  }
  Stampede stampede;
  for (const Script::Pending& get : gets) stampede.failed += job.finish(get).value.size() != bytes;
  stampede.took = job.cluster.now() - began;
  stampede.transfers =
      static_cast<double>(job.cluster.network().counts().bytes) / static_cast<double>(bytes);
  return stampede;
}

TEST(Transfer, EightReadersOfOneBlockTakeLessThanTwoTransfers) {
  Script job(slow_job(0.2));
  const std::string block = patterned_block(size_t{16} << 20);
  ASSERT_EQ(job.put(block).status, Status::kOk);
  const Stampede stampede = get_from_all(job, block.size());
  EXPECT_EQ(stampede.failed, 0);
  EXPECT_LT(stampede.took, 1200ms);  // One transfer takes 700 ms.
}

TEST(Transfer, ABlockThatAllWantEntersEachNodeOnce) {
  constexpr uint32_t kNodes = 24;
  for (const size_t link_budget : {1, 256}) {
    Job shape = slow_job(1);
    shape.sites = uniform_sites(kNodes, 4, 6);
    shape.settings.link_budget = link_budget;  // With 1, reads are merged at hops.
    Script job(shape);
    const std::string block = patterned_block(size_t{8} << 20);
    ASSERT_EQ(job.put(block).status, Status::kOk);
    const Stampede stampede = get_from_all(job, block.size());
    EXPECT_EQ(stampede.failed, 0);
    EXPECT_LT(stampede.transfers, 1.2 * kNodes)
        << link_budget << ", lost " << job.count("block_lost");
    EXPECT_LT(stampede.took, 300ms) << link_budget;  // One transfer takes 70 ms.
  }
}

TEST(Transfer, ReadersOutliveAnyOfThoseThatTheyPullFrom) {
  const std::string block = patterned_block(size_t{4} << 20);
  for (const FaultKind fault : {FaultKind::kKill, FaultKind::kPowerLoss, FaultKind::kPause}) {
    for (size_t lost = 0; lost < 4; ++lost) {
      Script job(slow_job(0.2));
      ASSERT_EQ(job.put(block).status, Status::kOk);
      std::vector<Script::Pending> gets;
      for (size_t place = 0; place < 5; ++place) {
        gets.push_back(job.start(job.outsider(place), Op::kGet));
        job.pass(1ms);
      }
      job.pass(100ms);
      job.faults.apply(fault, {job.outsider(lost)}, 3s);
      for (size_t place = 0; place < gets.size(); ++place) {
        if (place == lost) continue;
        EXPECT_TRUE(job.finish(gets[place]).value.bytes() == block) << lost << " " << place;
      }
      EXPECT_GT(job.count("block_resumed"), 0);
    }
  }
}

TEST(Transfer, ReadersPassOneOnASlowLink) {
  Script job(slow_job(10));
  const std::string block = patterned_block(size_t{8} << 20);
  ASSERT_EQ(job.put(block).status, Status::kOk);
  job.cluster.network().set_slowdown(job.cluster.layout().node_of(job.outsider(0)), 500);
  Script::Pending slow;
  for (int round = 0; round < 60; ++round) {
    if (!slow || *slow) slow = job.start(job.outsider(0), Op::kGet);
    job.pass(round % 7 * 30ms);
    std::vector<Script::Pending> gets;
    for (size_t place = 1; place < 4; ++place) {
      gets.push_back(job.start(job.outsider(place), Op::kGet));
      job.pass(round % 3 * 40ms);
    }
    for (const Script::Pending& get : gets) EXPECT_EQ(job.finish(get).status, Status::kOk) << round;
  }
}

TEST(Transfer, ARepeatedGetGoesOnFromThePiecesThatHaveArrived) {
  Script job(slow_job(1));
  const std::string block = patterned_block(size_t{16} << 20);
  ASSERT_EQ(job.put(block).status, Status::kOk);
  job.faults.slow_links(job.faults.all_but({}), 20, 1min);  // One transfer now takes 2.8 s.
  EXPECT_EQ(job.finish(job.start(job.client(), Op::kGet)).status, Status::kUnavailable);
  EXPECT_TRUE(job.get(job.client()) == block);
}

// Copies once waited for two seconds after each suspension, while many ranks were suspended.
TEST(Transfer, RanksThatKeepPausingDoNotDelayTheCopyThatARangeAwaits) {
  Script job(Script::job(40, 3));
  job.put("x");
  Ranks flappers;
  for (size_t place = 8; place < 36; ++place) {
    const Rank rank = job.outsider(place);
    if (std::ranges::count(job.view().council(), rank, &Member::rank) == 0)
      flappers.push_back(rank);
  }
  for (size_t index = 0; index < 7; ++index) {
    job.pass(1500ms);
    job.faults.apply(FaultKind::kPause, {flappers.at(index)}, 7s);
  }
  job.faults.apply(FaultKind::kPowerLoss, {job.holder(2)}, kForGood);
  job.until([&] { return !job.serves(); });
  ASSERT_GT(job.view().suspended().size(), 3U);
  job.pass(500ms);
  EXPECT_TRUE(job.serves());
}

TEST(Transfer, TwoGetsOnOneRankGetPastAReaderThatHasFinished) {
  Job shape = slow_job(1);
  shape.sites = uniform_sites(12, 2, 3);
  Script job(shape);
  const std::string block = patterned_block(size_t{4} << 20);
  ASSERT_EQ(job.put(block).status, Status::kOk);
  std::vector<Script::Pending> gets;
  for (uint32_t rank = 0; rank < 24; rank += 2) gets.push_back(job.start(Rank{rank}, Op::kGet));
  for (const Script::Pending& get : gets) ASSERT_EQ(job.finish(get).status, Status::kOk);
  for (uint32_t rank = 23; rank > 16; rank -= 2) {
    for (const auto& get : {job.start(Rank{rank}, Op::kGet), job.start(Rank{rank}, Op::kGet)}) {
      EXPECT_EQ(job.finish(get).status, Status::kOk) << rank;
    }
  }
}

TEST(Transfer, ARepeatedPutGoesOnFromThePiecesThatHaveArrived) {
  const std::string block = patterned_block(size_t{8} << 20);
  std::string other = block;
  other.front() ^= 1;
  Script job(slow_job(0.025));  // One transfer takes 2.8 s.
  EXPECT_EQ(job.put(other).status, Status::kUnavailable);
  EXPECT_EQ(job.put(block).status, Status::kUnavailable);
  int tries = 1;
  while (job.put(block).status != Status::kOk && tries < 10) ++tries;
  EXPECT_LE(tries, 2);
  EXPECT_TRUE(job.get(job.primary()) == block);
}

TEST(Transfer, ALargeValueIsReadAcrossACutLink) {
  for (const size_t link_budget : {1, 256}) {
    for (const size_t bytes : {kLargeValueBytes, size_t{8} << 20}) {
      Job shape = slow_job(1);
      shape.sites = uniform_sites(32, 1, 4);
      shape.settings.link_budget = link_budget;
      Script job(shape);
      const std::string block = patterned_block(bytes);
      ASSERT_EQ(job.put(block).status, Status::kOk);
      job.faults.obstruct({job.client()}, {job.primary()}, {}, kForGood);
      job.faults.obstruct({job.primary()}, {job.client()}, {}, kForGood);
      for (int get = 0; get < 30; ++get) {
        EXPECT_TRUE(job.get(job.client()) == block) << link_budget << " " << bytes << " " << get;
      }
    }
  }
}

// Of the calls in `span`. Small ones pass meanwhile, so the primary never seems to be cut off.
int failed_large_calls(Script& job, Op op, const std::string& block, Span span) {
  int failed = 0;
  for (const Instant end = job.cluster.agenda().now() + span; job.cluster.agenda().now() < end;) {
    const Script::Pending call = job.start(job.client(), op, op == Op::kPut ? block : "");
    do {
      job.cluster.process(job.client())
          .call({.op = Op::kGuest, .target = job.primary().value}, [](const auto& /*end*/) {});
      job.pass(300ms);
    } while (!*call);
    failed += (*call)->status == Status::kOk ? 0 : 1;
  }
  return failed;
}

TEST(Transfer, LargeValuesGoRoundACallersLinkThatDropsLargePackets) {
  for (const size_t link_budget : {1, 256}) {
    for (const size_t bytes : {kLargeValueBytes, size_t{1} << 20}) {
      for (const Op op : {Op::kPut, Op::kGet}) {
        SCOPED_TRACE(testing::Message() << link_budget << " " << bytes << " " << is_write(op));
        Job shape = slow_job(1);
        shape.sites = uniform_sites(32, 1, 4);
        shape.settings.link_budget = link_budget;
        shape.model.stall_limit = 2s;  // As real sockets are set.
        Script job(shape);
        const std::string block = patterned_block(bytes);
        ASSERT_EQ(job.put(block).status, Status::kOk);
        job.faults.drop_large_packets({job.client()}, {job.primary()}, kForGood);
        job.faults.drop_large_packets({job.primary()}, {job.client()}, kForGood);
        failed_large_calls(job, op, block, 6s);
        EXPECT_EQ(failed_large_calls(job, op, block, 10s), 0);
        // The direct link is tried again twice.
        EXPECT_LE(failed_large_calls(job, op, block, 60s), 4);
      }
    }
  }
}

}  // namespace
}  // namespace holdfast::sim
