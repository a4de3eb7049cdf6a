#include <gtest/gtest.h>

#include "protocol/replication/replica.h"
#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

std::string block_of(char byte, size_t bytes = 2 * kLargeValueBytes) {
  std::string block(bytes, byte);
  return block;
}

SystemMemory& memory_of(Script& job, Rank rank) { return job.cluster.process(rank).memory(); }

TEST(RefusedMemory, ABlockIsFullWhereverItIsRefusedAndFitsOnceMemoryIsBack) {
  Script job(Script::job(6, 3));
  ASSERT_EQ(job.put("before").status, Status::kOk);
  for (const Rank rank : {job.client(), job.primary(), job.holder(1), job.holder(2)}) {
    memory_of(job, rank).limit(kLargeValueBytes);
    EXPECT_EQ(job.put(block_of('a', 2 * kMostLoggedBytes)).status, Status::kFull) << rank.value;
    EXPECT_EQ(job.get(job.client()), "before");
    memory_of(job, rank).lift();
  }
  EXPECT_EQ(job.count("call_without_memory"), 1);
  EXPECT_EQ(job.count("stage_refused"), 2);
  EXPECT_EQ(job.put(block_of('b')).status, Status::kOk);
  EXPECT_EQ(job.get(job.client()), block_of('b'));
}

TEST(RefusedMemory, AValueThatGoesInTheLogIsFullWhereverThereIsNoRoomForIt) {
  Script job(Script::job(6, 3));
  // This opens the origin's window, so that the largest such value fits.
  for (int round = 0; round < 3; ++round) job.put(std::string(kMostLoggedBytes / 2, 'w'));
  for (const Rank rank : {job.client(), job.primary(), job.holder(1), job.holder(2)}) {
    ASSERT_EQ(job.put("before").status, Status::kOk);
    memory_of(job, rank).limit(kLargeValueBytes);
    ASSERT_EQ(job.put("before").status, Status::kOk);
    EXPECT_EQ(job.put(std::string(kMostLoggedBytes, 'a')).status, Status::kFull) << rank.value;
    EXPECT_EQ(job.get(job.client()), "before");
    memory_of(job, rank).lift();
    ASSERT_EQ(job.put("before").status, Status::kOk);
  }
  EXPECT_EQ(job.put(std::string(kMostLoggedBytes, 'b')).status, Status::kOk);
  EXPECT_EQ(job.count("block_offered"), 0);
}

TEST(RefusedMemory, AHolderWithNothingLeftStillReadsAndErases) {
  for (const bool critical : {false, true}) {
    Script job(Script::job(6, 3));
    job.put("before");
    for (size_t place = 0; place < 3; ++place) memory_of(job, job.holder(place)).limit(0, critical);
    EXPECT_EQ(job.put("and longer").status, Status::kFull);
    EXPECT_EQ(job.put("short").status, critical ? Status::kFull : Status::kOk);
    EXPECT_EQ(job.get(job.client()), critical ? "before" : "short");
    EXPECT_EQ(job.finish(job.start(job.client(), Op::kErase)).status, Status::kOk);
  }
}

TEST(RefusedMemory, FollowersFreeAnErasedValueAsTheEraseIsAnswered) {
  Script job(Script::job(6, 3));
  job.put(block_of('a'));
  ASSERT_EQ(job.finish(job.start(job.client(), Op::kErase)).status, Status::kOk);
  job.pass(1ms);
  EXPECT_EQ(job.cluster.process(job.holder(2)).stats().memory_bytes, 0);
}

TEST(RefusedMemory, AReaderWithoutMemoryFailsNobodyElsesRead) {
  Job shape = Script::job(32, 3);
  shape.settings.link_budget = 1;  // So that reads are merged at hops.
  Script job(shape);
  ASSERT_EQ(job.put(block_of('a')).status, Status::kOk);
  const auto is_short = [](size_t place) { return place % 5 == 0; };
  std::vector<Script::Pending> reads;
  for (size_t place = 0; place < 29; ++place) {
    if (is_short(place)) memory_of(job, job.outsider(place)).limit(0);
    reads.push_back(job.start(job.outsider(place), Op::kGet));
  }
  for (size_t place = 0; place < reads.size(); ++place) {
    EXPECT_EQ(job.finish(reads[place]).status, is_short(place) ? Status::kUnavailable : Status::kOk)
        << place;
  }
  EXPECT_GT(job.count("reads_merged"), 0);
}

TEST(RefusedMemory, ALearnerThatRunsOutDuringItsCopyIsPassedOver) {
  Script job(Script::job(7, 3));
  job.put(block_of('a'));
  job.faults.apply(FaultKind::kKill, {job.holder(2)}, kForGood);
  job.until_sent(job.primary(), "CopyPage");
  memory_of(job, job.outsider()).limit(0);
  job.until([&] { return job.serves(); });
  EXPECT_FALSE(job.is_listed(job.outsider()));
  EXPECT_EQ(job.put(block_of('b')).status, Status::kOk);

  memory_of(job, job.outsider()).lift();
  job.until([&] { return job.is_listed(job.outsider()); });
  EXPECT_EQ(job.get(job.client()), block_of('b'));
}

// A follower cannot refuse entries, and its last report of room may be long out of date.
TEST(RefusedMemory, AFollowerIsSentOnlyWhatItsReserveWouldHold) {
  Script job(Script::job(6, 3));
  job.put("");
  job.faults.apply(FaultKind::kPause, {job.holder(1)}, 100ms);
  std::vector<Script::Pending> writes;
  for (int write = 0; write < 200; ++write) {
    writes.push_back(
        job.start(job.client(), Op::kPut, std::to_string(write) + std::string(30'000, 'v')));
  }
  job.pass(50ms);
  const RangeId range = job.cluster.layout().range_of("key");
  size_t tail_bytes = 0;
  for (const Entry& entry : job.cluster.process(job.primary()).peer().replica(range)->tail()) {
    tail_bytes += bytes_of(entry);
  }
  EXPECT_LE(tail_bytes, reserve::kBytes / 16);
  for (const Script::Pending& write : writes) EXPECT_EQ(job.finish(write).status, Status::kOk);
}

}  // namespace
}  // namespace holdfast::sim
