// A way between a caller and a primary delivers, but too late. Others are quick.
#include <gtest/gtest.h>

#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

struct LastHop : Observer {
  void on_send(const Process& from, Member /*to*/, const Envelope& envelope) override {
    const auto* forwarded = std::get_if<Forwarded>(&envelope.message);
    if (forwarded != nullptr && std::holds_alternative<Reply>(forwarded->message))
      hop = from.rank();
  }
  std::optional<Rank> hop;
};

struct RacingJob : Script {
  explicit RacingJob(uint32_t nodes = 16, uint32_t copies = 4)
      : Script(job(nodes, copies)), caller(nodes > copies ? client() : holder(1)) {
    cluster.watch(last);
    finish(start(caller, Op::kPut, std::string(2'000'000, 'v')));
  }

  // A single probe still passes in time.
  void narrow(Rank one, Rank other) { faults.narrow_path({one}, {other}, 1e6, kForGood); }

  int failures_in(Span span) {
    int failures = 0;
    last.hop.reset();
    for (const Instant end = cluster.now() + span; cluster.now() < end; pass(500ms)) {
      failures += finish(start(caller, Op::kGet)).status == Status::kOk ? 0 : 1;
    }
    return failures;
  }

  Rank caller;
  LastHop last;
};

TEST(WayRace, ASlowLinkIsLeftUntilItIsMended) {
  RacingJob job;
  job.narrow(job.caller, job.primary());
  EXPECT_GT(job.failures_in(6s), 0);
  EXPECT_EQ(job.failures_in(12s), 0);
  EXPECT_TRUE(job.last.hop);
  job.faults.heal();
  job.pass(130s);
  EXPECT_EQ(job.failures_in(3s), 0);
  EXPECT_EQ(job.failures_in(1s), 0);
  EXPECT_FALSE(job.last.hop);
}

TEST(WayRace, AMendedLinkIsUsedAgainThoughTheHopIsNoLongerQuick) {
  RacingJob job;
  job.narrow(job.caller, job.primary());
  job.failures_in(18s);
  ASSERT_TRUE(job.last.hop);
  job.faults.heal();
  const size_t size = job.cluster.layout().size();
  Obstacle delay{std::vector<bool>(size), std::vector<bool>(size, true), 20ms};
  delay.from[job.caller.value] = true;
  delay.to[job.primary().value] = false;
  job.cluster.network().add(delay);
  job.pass(130s);
  EXPECT_EQ(job.failures_in(3s), 0);
  EXPECT_EQ(job.failures_in(1s), 0);
  ASSERT_TRUE(job.last.hop) << "Bug 3922 is fixed: demand that no hop is used.";
  GTEST_SKIP() << "Expected to fail: bug 3922.";
}

// Only a view would end the detour otherwise, and its ballot takes that very detour.
TEST(WayRace, TwoSeatsDecideThoughTheThirdWasTheirHopAndHasDied) {
  for (const FaultKind death : {FaultKind::kKill, FaultKind::kPowerLoss}) {
    RacingJob job(3, 3);
    const Rank third = job.holder(2);
    job.narrow(job.caller, job.primary());
    job.failures_in(18s);
    ASSERT_GT(job.count("way_outrun"), 0);
    ASSERT_EQ(job.last.hop, third);
    job.faults.heal();
    job.faults.apply(death, {third}, kForGood);
    job.pass(15s);
    EXPECT_FALSE(job.view().is_up(third));
  }
}

TEST(WayRace, ASlowHopIsReplaced) {
  RacingJob job;
  job.faults.reject({job.caller}, {job.primary()}, kForGood);
  job.failures_in(6s);
  ASSERT_TRUE(job.last.hop);
  job.narrow(job.caller, job.last.hop.value_or(Rank{}));
  EXPECT_GT(job.failures_in(10s), 0);
  EXPECT_EQ(job.failures_in(12s), 0);
  EXPECT_TRUE(job.view().suspended().empty());
}

}  // namespace
}  // namespace holdfast::sim
