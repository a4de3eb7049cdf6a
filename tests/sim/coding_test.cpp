// Puts and gets of coded blocks, by the caller and by the primary.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "testing/sim/measures/overload.h"
#include "testing/sim/whole_page.h"
#include "tests/sim/burst.h"
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

// The parameter says whether primaries must do the coding.
class CodedCalls : public testing::TestWithParam<bool> {
 protected:
  CodedScript job{CodedScript::job(GetParam())};
  const std::string first = CodedScript::block(1);
  const std::string second = CodedScript::block(2);
};
INSTANTIATE_TEST_SUITE_P(, CodedCalls, testing::Bool(),
                         [](const auto& each) { return each.param ? "ByPrimary" : "ByCaller"; });

TEST_P(CodedCalls, ABlockIsOneFragmentOnEachKeeperAndASmallHead) {
  ASSERT_EQ(job.put(first).status, Status::kOk);
  EXPECT_EQ(job.head().code(), (Code{10, 6}));
  EXPECT_EQ(job.stripes()[job.head().name], 16);
  EXPECT_TRUE(job.reads(job.client(), first));
  EXPECT_EQ(job.count(GetParam() ? "scatter_by_primary" : "scatter_by_origin"), 1);
  EXPECT_EQ(job.count(GetParam() ? "gather_by_primary" : "gather_by_reader"), 1);
  uint64_t memory = 0;
  for (const Process& process : job.cluster.processes()) memory += process.stats().memory_bytes;
  EXPECT_NEAR(static_cast<double>(memory) / CodedScript::kBlockBytes, 1.63, 0.03);
  EXPECT_GT(job.cluster.process(job.primary()).stats().primary_bytes, first.size());
}

TEST_P(CodedCalls, OverwritesAndErasesFreeTheFragments) {
  for (const std::string& value : {first, second}) ASSERT_EQ(job.put(value).status, Status::kOk);
  job.pass(150ms);
  EXPECT_TRUE(job.keeps_only_the_key());
  for (const Op op : {Op::kPut, Op::kErase}) {
    ASSERT_EQ(job.put(first).status, Status::kOk);
    ASSERT_EQ(job.finish(job.start(job.client(), op)).status, Status::kOk);
    job.pass(1ms);
    EXPECT_TRUE(job.stripes().empty());
  }
}

TEST_P(CodedCalls, OneOfTwoRacingWritersWinsAndTheOthersFragmentsGo) {
  const auto one = job.start(job.outsider(0), Op::kPutIf, first);
  const auto other = job.start(job.outsider(1), Op::kPutIf, second);
  const bool has_won = job.finish(one).status == Status::kOk;
  EXPECT_EQ(job.finish(other).status, has_won ? Status::kConflict : Status::kOk);
  EXPECT_TRUE(job.reads(job.client(), has_won ? first : second));
  job.pass(150ms);
  EXPECT_TRUE(job.keeps_only_the_key());
}

TEST_P(CodedCalls, AWaitIsGivenTheBlock) {
  const auto wait =
      job.start(job.outsider(), {.op = Op::kWait, .key = Script::kKey, .timeout = 5s});
  job.pass(100ms);
  ASSERT_EQ(job.put(first).status, Status::kOk);
  EXPECT_TRUE(job.finish(wait).value.bytes() == first);
}

TEST_P(CodedCalls, NoCallWaitsForASilentKeeperToBeSuspended) {
  ASSERT_EQ(job.put(first).status, Status::kOk);
  const Rank silent = job.plain_keepers(1)[0];
  job.cluster.process(silent).pause(false);
  EXPECT_TRUE(job.reads(job.client(), first));
  EXPECT_EQ(job.count("late_keeper_passed_over"), 1);
  EXPECT_EQ(job.put(second).status, Status::kOk);
  EXPECT_TRUE(job.view().is_up(silent));
  EXPECT_EQ(job.head().sure.size(), 15);
  job.cluster.process(silent).resume();
  job.pass(3s);
  EXPECT_EQ(job.count("late_fragment_confirmed"), 1);
}

TEST_P(CodedCalls, APutIsNotAcknowledgedOnTooFewKeepers) {
  ASSERT_EQ(job.put(first).status, Status::kOk);
  job.faults.apply(FaultKind::kPause, job.plain_keepers(3), kForGood);
  ASSERT_EQ(job.put(second).status, Status::kOk);
  // If the view is late to show all three, the put stores whole copies, and those are coded later.
  if (job.count("block_stored_whole") > 0) job.until([&] { return !job.head().rows.empty(); });
  EXPECT_EQ(job.head().rows.size(), 13);
  EXPECT_TRUE(is_safe(job.view(), job.head(), job.head().sure));
}

TEST_P(CodedCalls, AGetThatLosesToAnOverwriteAsksAgain) {
  ASSERT_EQ(job.put(first).status, Status::kOk);
  const auto get = job.start(job.outsider(), Op::kGet);
  job.until_sent(job.primary(), "Reply");
  job.cluster.process(job.outsider()).pause(/*clock_stops=*/true);
  ASSERT_EQ(job.put(second).status, Status::kOk);
  job.pass(5s);
  job.cluster.process(job.outsider()).resume();
  EXPECT_TRUE(job.finish(get).value.bytes() == second);
}

// A writer stops after each step of its put, and goes on after the key has been written with other
// bytes of the same size.
TEST_P(CodedCalls, FragmentsOfTwoWritesNeverMix) {
  for (Span lead = 100us; lead <= 1500us; lead += 100us) {
    const auto stopped = job.start(job.outsider(), Op::kPut, first);
    job.pass(lead);
    job.cluster.process(job.outsider()).pause(/*clock_stops=*/true);
    const Outcome other = job.put(second);
    job.cluster.process(job.outsider()).resume();
    const bool is_later = job.finish(stopped).version > other.version;
    EXPECT_TRUE(job.reads(job.outsider(1), is_later ? first : second));
  }
  job.pass(3s);
  EXPECT_TRUE(job.keeps_only_the_key());
}

TEST_P(CodedCalls, TheFragmentsOfAPrimaryThatDiedBeforeOrderingAreSwept) {
  const auto put = job.start(job.client(), Op::kPut, first);
  job.until([&] { return !job.stripes().empty() && job.stripes().begin()->second > 1; });
  job.cluster.kill(job.cluster.process(job.primary()));
  EXPECT_EQ(job.finish(put).status, Status::kOk);
  EXPECT_EQ(job.stripes().size(), 2);
  job.pass(3s);
  EXPECT_TRUE(job.keeps_only_the_key());
  EXPECT_TRUE(job.reads(job.client(), first));
}

TEST_P(CodedCalls, AnExportHasTheWholeBlockAsItWasAtTheCut) {
  ASSERT_EQ(job.put(first).status, Status::kOk);
  const auto ask = [&](Op op, uint64_t argument, const Value& value = {}) {
    return job.finish(job.start(job.primary(), {.op = op,
                                                .key = "/saved",
                                                .value = value,
                                                .argument = argument,
                                                .target = job.range().value}));
  };
  for (const Op op : {Op::kCut, Op::kCheckCut}) ASSERT_EQ(ask(op, 1).status, Status::kOk);
  ASSERT_EQ(job.put(second).status, Status::kOk);
  job.pass(5s);
  const Page page = decode_value<Page>(read_whole_page(ask).value).value_or(Page{});
  ASSERT_EQ(page.items.size(), 1);
  EXPECT_TRUE(page.items[0].value.bytes() == first);
  job.pass(31s);
  EXPECT_TRUE(job.keeps_only_the_key());
}

TEST_P(CodedCalls, AHotBlockIsServedWholeByItsPrimary) {
  ASSERT_EQ(job.put(first).status, Status::kOk);
  for (size_t reader = 0; reader < 10; ++reader)
    EXPECT_TRUE(job.reads(job.outsider(reader), first));
  EXPECT_LE(job.count("gather_by_reader") + job.count("gather_by_primary"), 3);
  ASSERT_EQ(job.put(second).status, Status::kOk);
  EXPECT_TRUE(job.reads(job.client(), second));
}

// Counts what the ranks send, by kind. It must outlive the job that it watches.
class MessageCounts : public Observer {
 public:
  void on_send(const Process& /*from*/, Member /*to*/, const Envelope& envelope) override {
    ++of[kind_of(envelope.message)];
  }

  std::map<std::string_view, int> of;
};

TEST(Coding, ASmallFragmentIsReadWithTwoMessages) {
  MessageCounts sent;
  CodedScript job;
  const std::string block = CodedScript::block(1);
  ASSERT_EQ(job.put(block).status, Status::kOk);
  job.cluster.watch(sent);
  EXPECT_TRUE(job.reads(job.client(), block));
  job.pass(10ms);
  EXPECT_THAT(sent.of["Pull"], testing::AnyOf(9, 10));  // The reader may keep a data row.
  EXPECT_EQ(sent.of["Piece"], sent.of["Pull"]);
  EXPECT_EQ(sent.of["Release"], 0);
}

// After the rest the coder's window holds only two of the fragments.
TEST(Coding, ASmallFragmentReachesAPromptKeeperWithTwoMessages) {
  MessageCounts sent;
  CodedScript job;
  ASSERT_EQ(job.put(CodedScript::block(1)).status, Status::kOk);
  job.pass(5s);
  job.cluster.watch(sent);
  ASSERT_EQ(job.put(CodedScript::block(2)).status, Status::kOk);
  EXPECT_EQ(sent.of["Keep"], 15);
  EXPECT_EQ(sent.of["Kept"], 15);
  EXPECT_EQ(sent.of["Pull"], 0);
}

TEST(Coding, AGetThatItsPrimaryIsGatheringOutlastsANewGeneration) {
  Job slow = CodedScript::job(/*has_few_links=*/true);
  slow.model.node_bytes_per_second = 1.8e6;
  CodedScript job(slow);
  const std::string block = CodedScript::block(1);
  ASSERT_EQ(job.put(block).status, Status::kOk);
  const auto get = job.start(job.client(), Op::kGet);
  job.until([&] { return job.count("gather_by_primary") == 1; });
  job.cluster.kill(job.cluster.process(job.holder(1)));
  EXPECT_TRUE(job.finish(get).value.bytes() == block);
  EXPECT_GT(job.count("gather_by_primary"), 1);
}

TEST(Coding, ACallerThatReachesOnlyThePrimaryLeavesTheWorkToIt) {
  CodedScript job;
  const std::string block = CodedScript::block(1);
  const Ranks others = job.faults.all_but({job.client(), job.primary()});
  job.faults.drop_large_packets({job.client()}, others, kForGood);
  EXPECT_EQ(job.put(block).status, Status::kOk);
  EXPECT_EQ(job.count("scatter_taken_over"), 1);
  EXPECT_EQ(job.head().sure.size(), 16);
  job.faults.heal();
  job.pass(5s);
  job.faults.drop_large_packets(others, {job.client()}, kForGood);
  EXPECT_TRUE(job.reads(job.client(), block));
  EXPECT_EQ(job.count("gather_failed"), 1);
}

TEST(Coding, APrimaryThatReachesTooFewKeepersStoresWholeCopiesAndCodesThemLater) {
  CodedScript job;
  const std::string block = CodedScript::block(1);
  job.faults.drop_large_packets({job.primary()},
                                {job.outsider(0), job.outsider(1), job.outsider(2)}, 2s);
  EXPECT_EQ(job.finish(job.start(job.primary(), Op::kPut, block)).status, Status::kOk);
  EXPECT_EQ(job.count("block_stored_whole"), 1);
  job.until([&] { return job.head().sure.size() == 16; });
  EXPECT_TRUE(job.reads(job.client(), block));
}

TEST(Coding, AFullStoreTakesOverwritesAndHasRoomRightAfterAnErase) {
  Job small = CodedScript::job();
  small.settings.memory_budget = 1 << 20;
  CodedScript job(small);
  const auto call = [&](Op op, uint32_t key) {
    const Value value = op == Op::kPut ? Value::copy_of(CodedScript::block(key)) : Value{};
    return job.finish(job.start(job.client(), {op, std::to_string(key), value})).status;
  };
  uint32_t stored = 0;
  while (stored < 100 && call(Op::kPut, stored) == Status::kOk) ++stored;
  EXPECT_NEAR(stored, 27, 1);  // Four fifths of 16 MiB, over 1.6.
  for (uint32_t key = 0; key < 10; ++key) {
    EXPECT_EQ(call(Op::kPut, 100 + key), Status::kFull);
    EXPECT_EQ(call(Op::kPut, key), Status::kOk);
    EXPECT_EQ(call(Op::kGet, key), Status::kOk);
    EXPECT_EQ(call(Op::kErase, key), Status::kOk);
    EXPECT_EQ(call(Op::kPut, 100 + key), Status::kOk);
  }
}

TEST(Coding, ACallerCannotStoreAHead) {
  CodedScript job;
  ASSERT_EQ(job.put(CodedScript::block(1)).status, Status::kOk);
  std::optional<Outcome> outcome;
  job.cluster.process(job.client())
      .call({Op::kPut, "other", value_of(job.head())}, [&](const auto& ended) { outcome = ended; });
  job.pass(10ms);
  EXPECT_EQ(outcome.value_or(Outcome{}).status, Status::kInvalid);
}

TEST(Coding, AKeeperWithFewFragmentsRestsBetweenScrubs) {
  CodedScript job;
  const Call put{Op::kPut, Script::kKey, Value::copy_of(CodedScript::block(1))};
  ASSERT_EQ(job.finish(job.start(job.client(), put)).status, Status::kOk);
  job.pass(55s);
  EXPECT_EQ(job.count("fragments_scrubbed"), 6 * job.head().rows.size());
}

struct CodedBurst {
  double seconds = 0;
  double crossings = 0;  // All that the nodes sent, over the data.
};

// Puts and then gets. No block can be done within one call's time.
std::array<CodedBurst, 2> burst_on_slow_links(bool codes_blocks) {
  Job slow = CodedScript::job();
  slow.sites = uniform_sites(16, 4, 4);
  slow.codes_blocks = codes_blocks;
  slow.model.through_codec = false;
  slow.model.node_bytes_per_second = 12e6;
  slow.model.packet_bytes = 8948;
  CodedScript job(slow);
  BlockBurst burst(job, {});
  const auto run = [&](Op op) {
    const uint64_t before = job.cluster.network().counts().bytes;
    const BlockBurst::Figures figures = burst.run(op, 60s);
    EXPECT_EQ(figures.left, 0);
    EXPECT_GT(figures.failed_calls, 32);
    const auto sent = static_cast<double>(job.cluster.network().counts().bytes - before);
    return CodedBurst{figures.seconds, sent / 64 / (8 << 20)};
  };
  return {run(Op::kPut), run(Op::kGet)};
}

TEST(Coding, ARepeatedBurstSendsEachFragmentOnceAndBeatsWholeCopies) {
  const auto [put, get] = burst_on_slow_links(/*codes_blocks=*/true);
  const auto [whole_put, whole_get] = burst_on_slow_links(/*codes_blocks=*/false);
  EXPECT_LT(put.crossings, 1.05 * 1.6 * 15 / 16);
  EXPECT_LT(get.crossings, 1.05 * 15 / 16);
  EXPECT_GT(whole_put.seconds / put.seconds, 2.3);
  EXPECT_GT(whole_get.seconds / get.seconds, 0.9);
}

TEST(Coding, KeepersPullLargeFragmentsFromEnoughCodersToKeepTheirLinksBusy) {
  Job shaped = CodedScript::job();
  shaped.sites = uniform_sites(16, 2, 4);
  shaped.model.through_codec = false;
  shaped.model.node_bytes_per_second = 25e6;
  shaped.model.queue = 20ms;
  CodedScript job(shaped);
  const double at_links_limit = 2 * 6 * 1.5 * (8 << 20) / 25e6 * 1514 / 1448;
  BlockBurst burst(job, {.blocks = 6});
  EXPECT_LT(burst.run(Op::kPut, 60s).seconds / at_links_limit, 1.35);
}

// How long the ranks of all other nodes take to put four blocks each, while one node does so too.
Span checkpoint_beside(double slowdown) {
  Job shaped = CodedScript::job();
  shaped.sites = uniform_sites(16, 2, 4);
  shaped.settings.repair_delay = 30s;
  shaped.model.through_codec = false;
  shaped.model.node_bytes_per_second = 50e6;
  shaped.model.packet_bytes = 8948;
  CodedScript job(shaped);
  const NodeId slow = job.cluster.layout().node_of({6});
  job.cluster.network().set_slowdown(slow, slowdown);
  uint32_t finished = 0;
  std::function<void(Rank, uint32_t)> put = [&](Rank rank, uint32_t done) {
    if (done == 4) {
      finished += job.cluster.layout().node_of(rank) != slow ? 1 : 0;
      return;
    }
    const std::string key = fmt::format("b/{}/{}", rank.value, done);
    Value block = Value::hollow(key, 8 << 20);
    block.set_digest(block.checksum());
    job.cluster.process(rank).call({Op::kPut, key, block}, [&put, rank, done](const auto& ended) {
      if (ended) put(rank, done + (ended->status == Status::kOk ? 1 : 0));
    });
  };
  const Instant began = job.cluster.now();
  for (const Rank rank : first_ranks(32)) put(rank, 0);
  job.until([&] { return finished == 30; });
  return job.cluster.now() - began;
}

TEST(Coding, ASlowNodeHardlyDelaysTheCheckpointOfOthers) {
  EXPECT_LT(seconds_of(checkpoint_beside(10)), 1.25 * seconds_of(checkpoint_beside(1)));
}

// The links could carry about 1,270 of these blocks a second.
TEST(Coding, ALastingOverloadOfPutsKeepsTheLinksBusy) {
  OverloadOptions flood;
  flood.nodes = 16;
  flood.ranks_per_node = 1;
  flood.codes_blocks = true;
  flood.link.gigabits = 1;
  flood.value_bytes = 1'000'000;
  flood.rate = 3600;
  flood.seconds = 8;
  EXPECT_GT(run_overload(flood)["flood"]["goodput"].get<double>(), 750);
}

}  // namespace
}  // namespace holdfast::sim
