// Coded blocks after their keepers have failed.
#include "testing/sim/checks/fragments.h"
#include "testing/sim/faults/departures.h"
#include "testing/sim/whole_page.h"
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

class Rebuilding : public testing::Test {
 protected:
  static Job patient_job() {
    Job job = CodedScript::job();
    job.settings.repair_delay = 30s;
    return job;
  }
  void SetUp() override { ASSERT_EQ(written.status, Status::kOk); }
  void until_rewritten() {
    const uint64_t before = job.count("block_rewritten");
    job.until([&] { return job.count("block_rewritten") > before; });
  }
  Outcome ask(Op op, uint64_t argument, const Value& value = {}) {  // For a snapshot.
    return job.finish(job.start(job.primary(), {op, "/saved", value, argument, job.range().value}));
  }
  Outcome read_page() { return read_whole_page(std::bind_front(&Rebuilding::ask, this)); }

  CodedScript job{patient_job()};
  const std::string block = CodedScript::block(1);
  const Outcome written = job.put(block);
};

TEST_F(Rebuilding, TwoDomainsCanDieInTurnAndTheKeyKeepsItsVersion) {
  const Ranks own = job.domain_of(job.client());
  int lost = 0;
  for (size_t place = 0; lost < 2; ++place) {
    if (std::ranges::count(own, job.holder(place)) > 0) continue;
    job.faults.apply(FaultKind::kKill, job.domain_of(job.holder(place)), kForGood);
    job.pass(3s);
    EXPECT_EQ(job.head().rows.size(), 16 - 4 * ++lost);
    EXPECT_TRUE(job.keeps_only_the_key());
  }
  const Outcome read = job.finish(job.start(job.client(), Op::kGet));
  EXPECT_TRUE(read.value.bytes() == block);
  EXPECT_EQ(read.version, written.version);
}

TEST_F(Rebuilding, OneDeadKeeperMovesNothingAndASecondDoes) {
  const Ranks keepers = job.keepers_of_two_domains();
  job.faults.apply(FaultKind::kKill, {keepers[0]}, kForGood);
  job.pass(40s);
  EXPECT_EQ(job.count("block_rewritten"), 0);
  job.faults.apply(FaultKind::kKill, {keepers[1]}, kForGood);
  job.pass(2s);
  EXPECT_EQ(job.head().rows.size(), 14);
  for (const Rank rank : keepers) job.cluster.restart(rank);
  job.pass(5s);
  EXPECT_EQ(job.head().code().parity, 6);
  EXPECT_EQ(job.count("block_rewritten"), 1);
}

TEST_F(Rebuilding, KeepersThatReturnFromAPauseCountAgainWithNoCopy) {
  job.faults.apply(FaultKind::kPause, job.plain_keepers(4), 20s);
  job.pass(5s);
  EXPECT_TRUE(job.reads(job.client(), block));
  job.pass(45s);
  EXPECT_EQ(job.count("block_rewritten"), 0);
}

TEST_F(Rebuilding, ABlockWithNoSpareFragmentWaitsForNoSilentKeeper) {
  job.faults.apply(FaultKind::kPause, job.plain_keepers(6), 5s);
  job.pass(2s);
  EXPECT_EQ(job.head().sure.size(), 10);
  EXPECT_TRUE(is_safe(job.view(), job.head(), job.head().sure));
  job.pass(10s);
  EXPECT_TRUE(job.keeps_only_the_key());
}

TEST_F(Rebuilding, ABlockThatTwoMoreCrashesCouldLoseWaitsForNoSilentKeeper) {
  job.faults.apply(FaultKind::kPause, job.plain_keepers(5), 20s);
  job.pass(3s);
  EXPECT_EQ(job.head().rows.size(), 11);
}

TEST_F(Rebuilding, ARewriteNeverUndoesALaterWrite) {
  job.faults.apply(FaultKind::kKill, job.keepers_of_two_domains(), kForGood);
  job.until_sent(job.primary(), "Keep");
  EXPECT_EQ(job.finish(job.start(job.primary(), Op::kPut, "later")).status, Status::kOk);
  job.pass(1s);
  EXPECT_EQ(job.count("rewrite_overtaken"), 1);
  EXPECT_EQ(job.get(job.client()), "later");
  EXPECT_TRUE(job.stripes().empty());
}

// Seven keepers die, the last five once the primary has gathered the block to rewrite it.
class LastCopyInRewrite : public Rebuilding {
 protected:
  void lose_keepers_and_pause(Rank sleeper, Duration pause) {
    const Ranks keepers = job.plain_keepers(7);
    job.faults.apply(FaultKind::kKill, {keepers[5], keepers[6]}, kForGood);
    job.until_sent(primary, "Keep");
    job.faults.apply(FaultKind::kPause, {sleeper}, pause);
    job.faults.apply(FaultKind::kKill, Ranks(keepers.begin(), keepers.begin() + 5), kForGood);
  }
  static constexpr uint64_t kLittleMemory = 10'000;

  Outcome read() { return job.finish(job.start(client, Op::kGet)); }

  const Rank primary = job.primary();
  const Rank client = job.client();
};

TEST_F(LastCopyInRewrite, OutlastsAChangeOfTheList) {
  lose_keepers_and_pause(job.holder(1), 60s);
  job.pass(10s);
  EXPECT_TRUE(read().value.bytes() == block);
}

TEST_F(LastCopyInRewrite, IsNotLostWhileItsPrimaryIsSuspended) {
  lose_keepers_and_pause(primary, 40s);
  job.pass(35s);
  const Outcome meanwhile = read();
  EXPECT_EQ(meanwhile.status, Status::kUnavailable);
  EXPECT_FALSE(meanwhile.is_lost);
  job.pass(15s);
  const Outcome after = read();
  EXPECT_TRUE(after.value.bytes() == block);
  EXPECT_EQ(after.version, written.version);
}

TEST_F(LastCopyInRewrite, IsReadAndCountedWhileNoRewriteFits) {
  const Rank sleeper = job.holder(1);
  const Peer& peer = job.cluster.process(primary).peer();
  const uint64_t free_before = peer.free_budget();
  lose_keepers_and_pause(sleeper, 60s);
  for (const Rank rank : first_ranks(16)) {
    if (rank != primary) job.cluster.process(rank).memory().limit(kLittleMemory);
  }
  job.pass(20s);
  ASSERT_EQ(job.count("block_rewritten"), 0);
  EXPECT_LT(peer.free_budget(), free_before - block.size() / 2);
  EXPECT_TRUE(job.reads(primary, block));
}

TEST_F(LastCopyInRewrite, OutlastsARewriteThatFailsBeforeTheViewShowsTheDeaths) {
  const Ranks keepers = job.plain_keepers(7);
  job.faults.apply(FaultKind::kKill, {keepers[5], keepers[6]}, kForGood);
  job.until_sent(primary, "Keep");
  job.faults.apply(FaultKind::kPowerLoss, Ranks(keepers.begin(), keepers.begin() + 5), kForGood);
  for (const Rank rank : first_ranks(16)) {
    if (rank != primary) job.cluster.process(rank).memory().limit(kLittleMemory);
  }
  job.until([&] { return job.count("rewrite_failed") > 0; });
  ASSERT_TRUE(job.view().is_up(keepers[0]));
  job.pass(20s);
  EXPECT_TRUE(job.reads(primary, block));
}

TEST_F(LastCopyInRewrite, IsLostOnceThatPrimaryIsGone) {
  lose_keepers_and_pause(primary, 60s);
  job.pass(5s);
  job.faults.apply(FaultKind::kKill, {primary}, kForGood);
  job.pass(1s);
  for (const Rank rank : Ranks(job.view().suspended())) job.cluster.restart(rank);
  job.pass(10s);
  EXPECT_TRUE(read().is_lost);
}

TEST_F(Rebuilding, AHolderThatMissedARewriteIsSentTheNewHead) {
  job.pass(1s);
  const Rank sleeper = job.holder(1);
  const Ranks keepers = job.keepers_of_two_domains();
  job.faults.apply(FaultKind::kPause, {sleeper}, 5s);
  job.until([&] { return !job.is_listed(sleeper); });
  job.faults.apply(FaultKind::kKill, keepers, kForGood);
  until_rewritten();
  ASSERT_NE(job.head_at(sleeper).name, job.head().name);
  job.until([&] { return job.is_listed(sleeper); });
  EXPECT_EQ(job.head_at(sleeper).name, job.head().name);
}

TEST_F(Rebuilding, ACutHasARewrittenKeyOnce) {
  for (const Op op : {Op::kCut, Op::kCheckCut}) ASSERT_EQ(ask(op, 1).status, Status::kOk);
  job.faults.apply(FaultKind::kKill, job.keepers_of_two_domains(), kForGood);
  until_rewritten();
  const Page page = decode_value<Page>(read_page().value).value_or(Page{});
  ASSERT_EQ(page.items.size(), 1);
  EXPECT_TRUE(page.items[0].value.bytes() == block);
}

TEST_F(Rebuilding, AnInheritedHeadIsMadeSafeBeforeItsWriteIsAcknowledged) {
  const Ranks domain = job.domain_of(job.primary());
  const Rank writer = job.faults.all_but(domain).front();
  const auto put = job.start(writer, Op::kPut, CodedScript::block(2));
  job.until([&] { return job.head().name.serial == 2; });
  job.cluster.network().break_connection(job.cluster.process(job.primary()),
                                         job.cluster.process(writer), Lane::kSmall);
  job.faults.apply(FaultKind::kPowerLoss, domain, kForGood);
  EXPECT_EQ(job.finish(put).status, Status::kOk);
  EXPECT_EQ(job.count("answer_held_for_rewrite"), 1);
  EXPECT_TRUE(is_safe(job.view(), job.head(), job.head().sure));
}

TEST_F(Rebuilding, ABlockIsLostOnlyWithProofAndAPutReplacesIt) {
  const Ranks keepers = job.plain_keepers(7);
  job.faults.apply(FaultKind::kPowerLoss, keepers, kForGood);
  job.pass(2s);
  const Outcome silent = job.finish(job.start(job.client(), Op::kGet));
  EXPECT_EQ(silent.status, Status::kUnavailable);
  EXPECT_FALSE(silent.is_lost);
  for (const Rank rank : keepers) {
    job.cluster.power_on(rank);
    job.cluster.restart(rank);
  }
  job.pass(5s);
  std::optional<Outcome> gone;
  job.cluster.process(job.client()).call({Op::kGet, Script::kKey}, [&](const auto& ended) {
    gone = ended;
  });
  job.pass(10ms);
  EXPECT_TRUE(gone.value_or(Outcome{}).is_lost);
  ASSERT_EQ(job.put(CodedScript::block(2)).status, Status::kOk);
  job.pass(1s);
  EXPECT_TRUE(job.keeps_only_the_key());
}

TEST_F(Rebuilding, ALostBlockDoesNotComeBackWithALateFragment) {
  Ranks keepers = job.plain_keepers(7);
  const Rank late = keepers.back();
  keepers.pop_back();
  job.faults.obstruct({job.client()}, {late}, 6s, 10ms);
  ASSERT_EQ(job.put(CodedScript::block(2)).status, Status::kOk);
  ASSERT_EQ(job.head().sure.size(), 15);
  job.faults.apply(FaultKind::kKill, keepers, 100ms);
  const auto is_lost = [&] {
    std::optional<Outcome> got;
    job.cluster.process(job.primary()).call({Op::kGet, Script::kKey}, [&](const auto& ended) {
      got = ended;
    });
    job.until([&] { return got.has_value(); });
    return got.value_or(Outcome{}).is_lost;
  };
  job.pass(2s);
  ASSERT_TRUE(is_lost());
  job.pass(10s);
  EXPECT_TRUE(is_lost());
}

TEST_F(Rebuilding, ACutWhoseOldBlockHasGoneIsGivenUpAndNothingIsLost) {
  for (const Op op : {Op::kCut, Op::kCheckCut}) ASSERT_EQ(ask(op, 1).status, Status::kOk);
  ASSERT_EQ(job.put(CodedScript::block(2)).status, Status::kOk);
  const Ranks keepers = job.plain_keepers(7);
  Departures departures(job.cluster);
  departures.leave(keepers, kForGood);
  job.until([&] {
    return std::ranges::all_of(keepers,
                               [&](Rank rank) { return job.cluster.process(rank).dead(); });
  });
  EXPECT_EQ(read_page().status, Status::kConflict);
  for (const Op op : {Op::kCut, Op::kCheckCut}) ASSERT_EQ(ask(op, 2).status, Status::kOk);
  const Page page = decode_value<Page>(read_page().value).value_or(Page{});
  ASSERT_EQ(page.items.size(), 1);
  EXPECT_TRUE(page.items[0].value.bytes() == CodedScript::block(2));
}

TEST(RebuildingAFullStore, EndsOnceTheLostDomainIsBack) {
  Job small = CodedScript::job();
  small.settings.memory_budget = 2 << 20;
  CodedScript job(small);
  const auto put = [&](uint32_t key) {
    const Value value = Value::copy_of(CodedScript::block(key, 140'000));
    return job.finish(job.start(job.client(), {Op::kPut, std::to_string(key), value})).status;
  };
  for (uint32_t key = 0; put(key) == Status::kOk;) ++key;
  const Ranks domain = job.domain_of(job.primary());
  job.faults.apply(FaultKind::kKill, domain, kForGood);
  job.pass(20s);
  for (uint32_t key = 0; key < 100; ++key) put(key);  // In a narrower code, while there is room.
  ASSERT_NE(find_unsafe_block(job.cluster), "");
  for (const Rank rank : domain) job.cluster.restart(rank);
  job.pass(60s);
  EXPECT_EQ(find_unsafe_block(job.cluster), "");
}

TEST(ALoneWriter, ThatKeepsBeingCutOffGoesOnWithWhatItsPrimaryHas) {
  CodedScript job;
  const Ranks writer{job.client()};
  job.faults.slow_links(writer, job.cluster.model().node_bytes_per_second / 2.5e6, kForGood);
  const auto put = job.start(job.client(), {.op = Op::kPut,
                                            .key = Script::kKey,
                                            .value = Value::copy_of(CodedScript::block(1, 8 << 20)),
                                            .retry_for = 60s});
  while (!job.cluster.agenda().run_until([&] { return put->has_value(); }, 2s)) {
    job.faults.apply(FaultKind::kPartition, writer, 5s);
    job.pass(5s);
  }
  EXPECT_EQ(job.finish(put).status, Status::kOk);
}

}  // namespace
}  // namespace holdfast::sim
