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
  RacingJob() : Script(job(16, 4)) {
    cluster.watch(last);
    put(std::string(2'000'000, 'v'));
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

  Rank caller = client();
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
