// When blocks are repaired, and how few bytes that takes.
#include "testing/sim/checks/fragments.h"
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

// The code is 12+4, and a domain has two keepers.
class LeastRepair : public testing::Test {
 protected:
  static Job in_eight_domains() {
    Job job = CodedScript::job();
    job.sites = uniform_sites(16, 1, 2);
    job.settings.repair_delay = 30s;
    return job;
  }
  void SetUp() override {
    ASSERT_EQ(job.put(block).status, Status::kOk);
    ASSERT_EQ(job.head().code(), (Code{12, 4}));
    job.pass(3s);
  }
  Ranks plain_domain() {
    const Ranks plain = job.plain_keepers(kMostRows);
    const auto is_plain = [&](Rank rank) { return std::ranges::count(plain, rank) > 0; };
    return job.domain_of(*std::ranges::find_if(
        plain, [&](Rank rank) { return std::ranges::all_of(job.domain_of(rank), is_plain); }));
  }
  void restart(const Ranks& ranks) {
    for (const Rank rank : ranks) job.cluster.restart(rank);
    job.pass(5s);
  }

  CodedScript job{in_eight_domains()};
  const std::string block = CodedScript::block(1);
};

TEST_F(LeastRepair, OneLostDomainMovesNoBlockAndAnotherNodeDoes) {
  job.faults.apply(FaultKind::kKill, plain_domain(), kForGood);
  job.pass(60s);
  EXPECT_EQ(job.count("block_rewritten"), 0);
  EXPECT_EQ(find_unsafe_block(job.cluster), "");
  job.faults.apply(FaultKind::kPowerLoss, job.keepers_of_two_domains(), kForGood);
  job.pass(2s);
  EXPECT_EQ(job.head().rows.size(), job.cluster.layout().size() - job.view().suspended().size());
  EXPECT_EQ(find_unsafe_block(job.cluster), "");
}

TEST_F(LeastRepair, RestartedKeepersAreSentOnlyTheirOwnRows) {
  const Ranks lost = plain_domain();
  job.faults.apply(FaultKind::kKill, lost, kForGood);
  job.pass(5s);
  restart(lost);
  EXPECT_EQ(job.count("block_rewritten"), 1);
  EXPECT_EQ(job.count("fragment_kept_in_place"), 14);
  EXPECT_TRUE(job.keeps_only_the_key());
  // The block can then be read only with the new rows.
  Ranks others = job.plain_keepers(kMostRows);
  std::erase_if(others, [&](Rank rank) { return std::ranges::count(lost, rank) > 0; });
  others.resize(4);
  job.faults.apply(FaultKind::kPowerLoss, others, kForGood);
  job.pass(2s);
  EXPECT_TRUE(job.reads(job.client(), block));
}

TEST_F(LeastRepair, ADamagedRowIsNotKeptInPlace) {
  const Ranks lost = plain_domain();
  job.faults.apply(FaultKind::kKill, lost, kForGood);
  job.pass(5s);
  for (const Rank rank : lost) job.cluster.restart(rank);
  job.until_sent(job.primary(), "Keep");
  const Keeper& keeper = job.cluster.process(job.client()).peer().keeper();
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): as a flipped bit would.
  const_cast<char&>(keeper.fragments().begin()->second.bytes.bytes().front()) ^= 1;
  job.pass(5s);
  EXPECT_EQ(job.count("fragment_kept_in_place"), 13);
  EXPECT_TRUE(job.keeps_only_the_key());
  EXPECT_TRUE(keeper.fragments().begin()->second.bytes.intact());
}

TEST_F(LeastRepair, KeepersThatFallSilentTogetherAreAwaited) {
  job.faults.apply(FaultKind::kPause, job.keepers_of_two_domains(), 20s);
  job.pass(60s);
  EXPECT_EQ(job.count("block_rewritten"), 0);
}

TEST_F(LeastRepair, KeepersThatFallSilentInTurnAreNot) {
  for (const Rank keeper : job.keepers_of_two_domains()) {
    EXPECT_EQ(job.count("block_rewritten"), 0);
    job.faults.apply(FaultKind::kPowerLoss, {keeper}, kForGood);
    job.pass(3s);
  }
  EXPECT_EQ(job.head().code(), (Code{10, 4}));
}

// In five domains, the loss of one leaves too few rows for the next. The job is large enough for
// the narrowest budget.
class LastingQueue : public testing::Test {
 protected:
  static Job in_five_domains() {
    Job job = CodedScript::job();
    job.sites = uniform_sites(130, 1, 26);
    job.settings.repair_delay = 1s;
    return job;
  }
  void SetUp() override {
    ASSERT_EQ(job.put(CodedScript::block(1)).status, Status::kOk);
    const Ranks all = job.faults.all_but({});
    job.faults.obstruct(all, all, 40ms, kForGood);
    pass_with_calls(2s);
  }
  // A primary sees the queue in the round trips of its calls.
  void pass_with_calls(Span span) {
    for (const Instant end = job.cluster.now() + span; job.cluster.now() < end;) {
      job.finish(job.start(job.primary(), Op::kEraseIf, "", /*argument=*/1));
    }
  }
  void lose_a_domain(FaultKind how) {
    const Ranks keepers = job.plain_keepers(kMostRows);
    const auto spares_the_primary = [&](Rank rank) {
      return std::ranges::count(job.domain_of(rank), job.primary()) == 0;
    };
    job.faults.apply(how, job.domain_of(*std::ranges::find_if(keepers, spares_the_primary)),
                     kForGood);
    ASSERT_NE(find_unsafe_block(job.cluster), "");
  }

  CodedScript job{in_five_domains()};
};

TEST_F(LastingQueue, DoesNotPutOffTheRewriteOfAnUnsafeBlock) {
  lose_a_domain(FaultKind::kKill);
  pass_with_calls(5s);
  EXPECT_EQ(find_unsafe_block(job.cluster), "");
}

TEST_F(LastingQueue, PutsItOffForHalfAMinuteAtMostIfKeepersAreSilent) {
  lose_a_domain(FaultKind::kPowerLoss);
  pass_with_calls(36s);
  EXPECT_EQ(find_unsafe_block(job.cluster), "");
}

TEST_F(LastingQueue, MakesNoRewriteOfAFreezeThatLeavesOneSpareRow) {
  const Ranks frozen = job.plain_keepers(job.head().code().parity - 1);
  job.faults.apply(FaultKind::kPause, frozen, kForGood);
  while (job.view().suspended().size() < frozen.size()) pass_with_calls(1ms);
  pass_with_calls(200ms);
  job.faults.heal();
  job.pass(10s);
  EXPECT_EQ(job.count("block_rewritten"), 0);
}

}  // namespace
}  // namespace holdfast::sim
