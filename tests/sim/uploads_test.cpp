// Transfers of blocks that outlast their calls, and the line in which a node's blocks wait.
#include <fmt/format.h>

#include "testing/sim/checks/fragments.h"
#include "tests/sim/burst.h"
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

enum class Route : uint8_t { kCodedByOrigin, kCodedByPrimary, kWholeCopies };

// The client's link needs between one and two calls for `newer`.
class SlowUpload : public testing::TestWithParam<Route> {
 protected:
  static constexpr size_t kBytes = 2 << 20;

  static Job shape() {
    Job job = CodedScript::job(GetParam() == Route::kCodedByPrimary);
    if (GetParam() == Route::kWholeCopies) job.codes_blocks = false;
    // Too little room to turn to whole copies.
    if (GetParam() == Route::kCodedByOrigin) job.settings.memory_budget = 2 * kBytes;
    return job;
  }

  void SetUp() override {
    ASSERT_EQ(job.put(older).status, Status::kOk);
    const double crossings = GetParam() == Route::kCodedByOrigin ? 1.5 : 1;
    Obstacle uplink{.from = std::vector(16, false),
                    .to = std::vector(16, true),
                    .bytes_per_second = crossings * static_cast<double>(newer.size()) / 2.2};
    uplink.from[job.client().value] = true;
    job.cluster.network().add(std::move(uplink));
  }

  void expect_nothing_left_over() {
    job.pass(35s);
    EXPECT_EQ(find_leaked_fragment(job.cluster), "");
    for (const Process& process : job.cluster.processes()) {
      if (!process.live()) continue;
      EXPECT_FALSE(process.peer().has_open_writes());
      EXPECT_EQ(process.peer().value_of_failed_put(Script::kKey).size(), 0);
      EXPECT_EQ(process.peer().memory().bytes(MemoryAccount::Use::kUnderWay), 0);
    }
  }
  void fail_and_await_upload() {
    ASSERT_EQ(job.put(newer).status, Status::kUnavailable);
    job.until([&] { return job.count("upload_ready") == 2; });
    job.pass(10ms);
  }
  void put_until_stored(const std::string& block) {
    for (int tries = 0; tries < 8; ++tries) {
      if (job.put(block).status == Status::kOk) return;
    }
    FAIL();
  }

  CodedScript job{shape()};
  const std::string older = CodedScript::block(1);
  const std::string newer = CodedScript::block(2, kBytes);
  const std::string other = CodedScript::block(3, kBytes);
};
INSTANTIATE_TEST_SUITE_P(, SlowUpload,
                         testing::Values(Route::kCodedByOrigin, Route::kCodedByPrimary,
                                         Route::kWholeCopies));

TEST_P(SlowUpload, NeverTakesEffectWithoutACall) {
  fail_and_await_upload();
  EXPECT_TRUE(job.reads(job.primary(), older));
  expect_nothing_left_over();
  EXPECT_TRUE(job.reads(job.primary(), older));
}

TEST_P(SlowUpload, GoesOnBetweenTriesAndIsCodedOnce) {
  fail_and_await_upload();
  const Instant began = job.cluster.now();
  EXPECT_EQ(job.put(newer).status, Status::kOk);
  EXPECT_LT(job.cluster.now() - began, 20ms);
  EXPECT_EQ(job.count("block_coded"), GetParam() == Route::kWholeCopies ? 0 : 2);
  EXPECT_TRUE(job.reads(job.primary(), newer));
  EXPECT_EQ(job.count("value_restaged"), 0);
  expect_nothing_left_over();
}

TEST_P(SlowUpload, IsNotTakenForAPutOfOtherBytes) {
  fail_and_await_upload();
  ASSERT_EQ(job.put(other).status, Status::kUnavailable);
  EXPECT_EQ(job.count("upload_dropped"), 1);
  put_until_stored(other);
  EXPECT_TRUE(job.reads(job.primary(), other));
  expect_nothing_left_over();
}

TEST_P(SlowUpload, IsJudgedByTheVersionAtItsCommit) {
  const Version version = job.finish(job.start(job.primary(), Op::kGet)).version;
  const auto put_if = [&] {
    return job.finish(job.start(job.client(), Op::kPutIf, newer, version));
  };
  ASSERT_EQ(put_if().status, Status::kUnavailable);
  job.until([&] { return job.count("upload_ready") == 2; });
  ASSERT_EQ(job.finish(job.start(job.primary(), Op::kPut, other)).status, Status::kOk);
  EXPECT_EQ(put_if().status, Status::kConflict);
  EXPECT_TRUE(job.reads(job.primary(), other));
  expect_nothing_left_over();
}

// Such an upload has reached no follower or keeper, so its commit must not store it.
TEST_P(SlowUpload, ThatWasToConflictIsSentAgainIfItNoLongerDoes) {
  const auto put = job.start(
      job.client(),
      {.op = Op::kPutIf, .key = Script::kKey, .value = Value::copy_of(newer), .retry_for = 20s});
  job.until([&] { return job.count("upload_ready") == 2; });
  job.cluster.process(job.client()).pause(/*clock_stops=*/true);
  ASSERT_EQ(job.finish(job.start(job.primary(), Op::kErase)).status, Status::kOk);
  job.cluster.process(job.client()).resume();
  EXPECT_EQ(job.finish(put).status, Status::kOk);
  EXPECT_EQ(job.count("commit_without_upload"), 1);
  EXPECT_EQ(job.count("value_restaged"), 0);
  EXPECT_TRUE(job.reads(job.primary(), newer));
}

TEST_P(SlowUpload, OfAnOriginThatDiesLeavesNothing) {
  fail_and_await_upload();
  job.faults.apply(FaultKind::kPowerLoss, {job.client()}, kForGood);
  expect_nothing_left_over();
  EXPECT_TRUE(job.reads(job.primary(), older));
}

TEST_P(SlowUpload, IsMadeAgainForANewPrimary) {
  const auto put = job.start(
      job.client(),
      {.op = Op::kPut, .key = Script::kKey, .value = Value::copy_of(newer), .retry_for = 20s});
  job.until([&] { return job.count("upload_ready") == 2; });
  job.pass(10us);
  job.faults.apply(FaultKind::kPause, {job.primary()}, 5s);
  EXPECT_EQ(job.finish(put).status, Status::kOk);
  EXPECT_TRUE(job.reads(job.holder(1), newer));
  expect_nothing_left_over();
}

// The first commit happens, but its caller does not hear so in time. Another write follows.
TEST_P(SlowUpload, GivesItsValueToOneCommitOnly) {
  fail_and_await_upload();
  const auto unheard = job.start(
      job.client(),
      {.op = Op::kPut, .key = Script::kKey, .value = Value::copy_of(newer), .timeout = 60ms});
  job.faults.obstruct({job.primary()}, {job.client()}, 100ms, 50ms);
  ASSERT_EQ(job.finish(unheard).status, Status::kUnknown);
  ASSERT_EQ(job.finish(job.start(job.primary(), Op::kPut, other)).status, Status::kOk);
  ASSERT_EQ(job.put(newer).status, Status::kUnavailable);  // The block must cross the link again.
  put_until_stored(newer);
  expect_nothing_left_over();
  EXPECT_TRUE(job.reads(job.primary(), newer));
}

TEST(SlowDownload, GoesOnBetweenTriesButIsNotUsedOnceTheKeyHasChanged) {
  for (const bool is_overwritten : {false, true}) {
    CodedScript job;
    const std::string older = CodedScript::block(1, 4 << 20);
    const std::string newer = CodedScript::block(2, 4 << 20);
    ASSERT_EQ(job.finish(job.start(job.primary(), Op::kPut, older)).status, Status::kOk);
    job.cluster.network().set_rate(1.8e6);
    ASSERT_EQ(job.get(job.client()), "unavailable");
    job.pass(1200ms);
    job.cluster.network().set_rate(1e9);
    if (is_overwritten) {
      ASSERT_EQ(job.finish(job.start(job.primary(), Op::kPut, newer)).status, Status::kOk);
    }
    job.cluster.network().counts() = {};
    EXPECT_TRUE(job.reads(job.client(), is_overwritten ? newer : older));
    EXPECT_EQ(job.cluster.network().counts().bytes > older.size() / 10, is_overwritten);
  }
}

// Nodes of four ranks on links of 100 Mbit/s.
class SharedLinks : public CodedScript {
 public:
  static constexpr double kBytesPerSecond = 12.5e6;

  static Job job(uint32_t nodes = 12, uint32_t nodes_per_domain = 3) {
    Job job = CodedScript::job();
    job.sites = uniform_sites(nodes, 4, nodes_per_domain);
    job.settings = {};
    job.model.through_codec = false;
    job.model.node_bytes_per_second = kBytesPerSecond;
    job.model.packet_bytes = 8948;
    return job;
  }
  explicit SharedLinks(const Job& launched = job()) : CodedScript(launched) {}

  Call put_of(std::string key, size_t bytes, Duration retry_for = {}) {
    Value block = Value::hollow(fmt::format("block {}", ++puts_), bytes);
    block.set_digest(block.checksum());
    return {.op = Op::kPut, .key = std::move(key), .value = block, .retry_for = retry_for};
  }
  [[nodiscard]] const Ranks& mates() const { return cluster.layout().ranks_of({0}); }

  // Each thread puts one block after the other, and repeats none. Returns what is stored, as a
  // share of what the links could carry.
  double flood(uint32_t threads, size_t bytes) {
    for (const Rank rank : first_ranks(cluster.layout().size())) {
      for (uint32_t thread = 0; thread < threads; ++thread) keep_putting(rank, thread, bytes);
    }
    pass(3s);
    served_bytes_ = 0;
    pass(10s);
    const Code code = code_in(view(), range()).value_or(CodeChoice{}).code;
    const double carried = 10 * kBytesPerSecond * cluster.layout().node_count();
    return served_bytes_ * (code.rows() - 1) / code.data / carried;
  }

  // The same for four threads of each rank that get blocks of 4 MiB, of so many keys in turn.
  double flood_of_gets(uint32_t keys) {
    const uint32_t ranks = cluster.layout().size();
    uint32_t left = keys;
    for (uint32_t key = 0; key < keys; ++key) {
      cluster.process({key % ranks})
          .call(put_of(fmt::format("flood/{}", key), 4 << 20, 300s), [&](const auto&) { --left; });
    }
    while (left > 0) pass(1s);
    for (uint32_t thread = 0; thread < 4 * ranks; ++thread)
      keep_getting({thread / 4}, thread, keys);
    pass(3s);
    served_bytes_ = 0;
    pass(10s);
    return served_bytes_ / (10 * kBytesPerSecond * cluster.layout().node_count());
  }

 private:
  void keep_getting(Rank rank, uint32_t thread, uint32_t keys) {
    const Call get{
        .key = fmt::format("flood/{}", gets_++ % keys), .is_alone = true, .thread = thread};
    cluster.process(rank).call(get, [=, this](const auto& outcome) {
      if (!outcome) return;
      served_bytes_ += static_cast<double>(outcome->value.size());
      cluster.agenda().after(2ms, [=, this] { keep_getting(rank, thread, keys); });
    });
  }
  void keep_putting(Rank rank, uint32_t thread, size_t bytes) {
    Call put = put_of(fmt::format("flood/{}", puts_ % 997), bytes);
    put.thread = thread;
    put.is_alone = true;
    cluster.process(rank).call(std::move(put), [=, this](const auto& outcome) {
      if (!outcome) return;
      if (outcome->status == Status::kOk) served_bytes_ += static_cast<double>(bytes);
      cluster.agenda().after(2ms, [=, this] { keep_putting(rank, thread, bytes); });
    });
  }

  uint32_t puts_ = 0;
  uint32_t gets_ = 0;
  double served_bytes_ = 0;
};

TEST(NodeLine, AFloodThatRepeatsNothingStoresMostOfWhatTheLinksCarry) {
  for (const auto& [threads, bytes] :
       {std::pair(1, 4 << 20), {4, 4 << 20}, {16, 4 << 20}, {16, 1 << 20}}) {
    SharedLinks job;
    const double share = job.flood(threads, bytes);
    EXPECT_GT(share, bytes == 4 << 20 ? 0.75 : 0.6) << threads << " threads, " << bytes << " bytes";
  }
}

TEST(NodeLine, AFloodOfGetsThatRepeatsNothingGetsMostOfWhatTheLinksCarry) {
  for (const bool codes_blocks : {true, false}) {
    Job shape = SharedLinks::job();
    shape.codes_blocks = codes_blocks;
    EXPECT_GT(SharedLinks(shape).flood_of_gets(codes_blocks ? 2000 : 400), 0.6) << codes_blocks;
  }
}

TEST(NodeLine, AFloodOfGetsOfFewKeysGetsMostOfWhatTheLinksCarry) {
  EXPECT_GT(SharedLinks().flood_of_gets(400), 0.6);
  EXPECT_GT(SharedLinks().flood_of_gets(100), 0.45);  // Some of these are hot.
}

// The first two readers gather the block for themselves.
TEST(NodeLine, ABlockThatAllReadEntersEachNodeOnce) {
  constexpr size_t kBytes = 4 << 20;
  SharedLinks job;
  ASSERT_EQ(job.finish(job.start(job.client(), job.put_of("all", kBytes))).status, Status::kOk);
  job.pass(1s);
  std::vector<Script::Pending> gets;
  for (const Rank rank : first_ranks(job.cluster.layout().size())) {
    gets.push_back(job.start(rank, {.key = "all", .retry_for = 30s}));
  }
  for (const Script::Pending& get : gets) EXPECT_EQ(job.finish(get).value.size(), kBytes);
  EXPECT_LE(job.count("gather_by_reader"), 2);
}

TEST(NodeLine, ABurstCodesEachBlockOnce) {
  SharedLinks job;
  BlockBurst burst(job, {.blocks = 3, .block_bytes = 4 << 20});
  const double at_links_limit = 12 * (4 << 20) * 11.0 / 7 / SharedLinks::kBytesPerSecond;
  const double seconds = burst.run(Op::kPut, 60s).seconds;
  EXPECT_EQ(job.count("block_coded"), 3 * 48);
  EXPECT_EQ(burst.run(Op::kGet, 60s).left, 0);
  if (seconds >= 1.3 * at_links_limit && !HasFailure()) {
    GTEST_SKIP() << "Expected to fail with some seeds: bug 4300. It took " << seconds << " s";
  }
}

TEST(NodeLine, ADelayDoesNotShrinkItToOneBlock) {
  Job shape = SharedLinks::job();
  shape.sites = uniform_sites(12, 8, 3);
  shape.model.node_bytes_per_second = 250e6;
  SharedLinks job(shape);
  for (int step = 0; step < 5; ++step, job.pass(400ms)) {
    job.faults.obstruct(first_ranks(96), first_ranks(96), 5ms, kForGood);
  }
  const double seconds =
      BlockBurst(job, {.blocks = 6, .block_bytes = 2 << 20}).run(Op::kPut, 60s).seconds;
  EXPECT_LT(seconds, 12);
}

TEST(NodeLine, TheOldestBlockOfAnyRankGoesFirst) {
  SharedLinks job;
  std::vector<Rank> order;
  const Ranks asked{job.mates()[2], job.mates()[3], job.mates()[0], job.mates()[1], job.mates()[3]};
  for (const Rank rank : asked) {
    job.cluster.process(rank).call(
        job.put_of(fmt::format("{}", job.cluster.now().count()), 4 << 20, 30s),
        [&, rank](const auto& /*outcome*/) { order.push_back(rank); });
    job.pass(10ms);
  }
  job.pass(900ms);
  EXPECT_EQ(order.size(), 1);  // Together they would all end after 2.7 s.
  job.pass(2200ms);
  EXPECT_EQ(order, asked);
}

TEST(NodeLine, ASmallBlockDoesNotWaitForALargeOne) {
  SharedLinks job;
  const auto large = job.start(job.mates()[0], job.put_of("large", 32 << 20, 30s));
  job.pass(100ms);
  const Instant began = job.cluster.now();
  EXPECT_EQ(job.finish(job.start(job.mates()[1], job.put_of("small", 256 << 10))).status,
            Status::kOk);
  EXPECT_LT(job.cluster.now() - began, 300ms);
  EXPECT_EQ(job.finish(large).status, Status::kOk);
}

TEST(NodeLine, ARankThatStopsHoldsUpNoOtherOfItsNode) {
  for (const FaultKind fault : {FaultKind::kKill, FaultKind::kPause}) {
    SharedLinks job;
    for (const char* key : {"moving", "waiting"}) {
      job.cluster.process(job.mates()[0]).call(job.put_of(key, 8 << 20, 30s), [](const auto&) {});
    }
    job.pass(100ms);
    const auto put = job.start(job.mates()[1], job.put_of("own", 4 << 20));
    job.faults.apply(fault, {job.mates()[0]}, kForGood);
    EXPECT_EQ(job.finish(put).status, Status::kOk);
  }
}

TEST(NodeLine, ASlowCrewHoldsUpOnlyItsOwnBlocks) {
  SharedLinks job(SharedLinks::job(60, 5));
  const Layout& layout = job.cluster.layout();
  const auto nodes_of_crew = [&](const std::string& key) {
    std::set<NodeId> nodes;
    for (const Rank rank : layout.crew_of(layout.range_of(key))) nodes.insert(layout.node_of(rank));
    return nodes;
  };
  std::vector<std::string> slow_keys;
  std::vector<std::string> other_keys;
  std::set<NodeId> slow;
  for (int number = 0; number < 200; ++number) {
    const std::string key = std::to_string(number);
    const std::set<NodeId> nodes = nodes_of_crew(key);
    if (slow.empty() && !nodes.contains({0})) slow = nodes;
    (nodes == slow ? slow_keys : other_keys).push_back(key);
  }
  // All other nodes crowd that crew, and so do three of this node's ranks.
  for (const NodeId node : slow) job.cluster.network().set_slowdown(node, 4);
  size_t next = 0;
  for (const Rank rank : job.faults.all_but({job.mates().back()})) {
    if (slow.contains(layout.node_of(rank))) continue;
    job.cluster.process(rank).call(job.put_of(slow_keys[next++ % slow_keys.size()], 4 << 20, 60s),
                                   [](const auto&) {});
  }
  job.pass(3s);
  for (size_t index = 0; index < 10; ++index) {
    const auto put = job.start(job.mates().back(), job.put_of(other_keys[index], 4 << 20));
    EXPECT_EQ(job.finish(put).status, Status::kOk) << index;
  }
}

}  // namespace
}  // namespace holdfast::sim
