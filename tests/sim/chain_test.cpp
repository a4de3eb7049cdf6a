// Rounds that pass from follower to follower, through the faults that can meet them on their way.

#include <gtest/gtest.h>

#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

// Five holders, whose last round went as a chain.
class Chained : public testing::Test, Observer {
 protected:
  Chained() {
    job.cluster.watch(*this);
    job.put("first");
    job.put("old");
    job.pass(1s);
    route.clear();
    job.get(job.client());
    // The next one takes the same way back.
    std::ranges::reverse(route);
  }

  Span time_of_put(std::string_view value) {
    const Instant began = job.cluster.now();
    EXPECT_EQ(job.put(value).status, Status::kOk);
    return job.cluster.now() - began;
  }

  Script job{Script::job(9, 5)};
  Ranks route;  // The followers that have been sent a chain, in that order.
  size_t messages = 0;

 private:
  void on_send(const Process& /*from*/, Member to, const Envelope& envelope) override {
    const auto* append = std::get_if<Append>(&envelope.message);
    if (append != nullptr && append->chain) route.push_back(to.rank);
    if (append != nullptr || std::holds_alternative<Appended>(envelope.message)) ++messages;
  }
};

TEST_F(Chained, ACallTakesOneMessageForEachHolder) {
  messages = 0;
  EXPECT_EQ(job.get(job.client()), "old");
  EXPECT_EQ(messages, 5);
  EXPECT_EQ(job.put("new").status, Status::kOk);
  EXPECT_EQ(messages, 10);
}

TEST_F(Chained, NoCallIsAnsweredWhileOneHolderHasNotSeenItsRound) {
  job.faults.apply(FaultKind::kPause, {route.at(2)}, 150ms);
  const auto write = job.start(job.client(), Op::kPut, "new");
  const auto read = job.start(job.outsider(), Op::kGet);
  job.pass(149ms);
  EXPECT_FALSE(write->has_value() || read->has_value());
  EXPECT_GT(job.count("chain_given_up"), 0);
  job.pass(5ms);
  EXPECT_TRUE(write->has_value() && read->has_value());
}

TEST_F(Chained, APrimaryThatWakesWithAStoppedClockIsStoppedByTheFirstFollower) {
  job.faults.pause_with_clock_stopped({job.primary()}, 3s);
  job.faults.apply(FaultKind::kDeafen, {job.primary()}, kForGood);
  job.until([&] { return !job.is_listed(job.primary()); });
  job.put("new");
  route.clear();
  EXPECT_NE(job.get(job.primary()), "old");
  EXPECT_GT(job.count("old_generation_refused"), 0);
}

TEST_F(Chained, AWriteThatHadReachedHalfOfTheHoldersWhenThreeDiedHappensOnce) {
  const Version old = job.finish(job.start(job.client(), Op::kGet)).version;
  const Ranks next(route.begin(), route.begin() + 4);
  const auto claim = job.start(job.client(), Op::kPutIf, "mine", old);
  job.until_sent(next[3], "Append");
  job.faults.apply(FaultKind::kKill, {job.primary(), next[2], next[1]}, kForGood);
  EXPECT_EQ(job.finish(claim).status, Status::kOk);
  EXPECT_EQ(job.get(job.client()), "mine");
}

TEST_F(Chained, AGetDoesNotShareAChainThatBeganBeforeIt) {
  const Ranks next = route;
  job.faults.obstruct({next[3]}, {job.primary()}, 30ms, kForGood);
  const auto early = job.start(job.client(), Op::kGet);
  job.until_sent(next[3], "Appended");
  job.faults.apply(FaultKind::kPause, {next[1]}, 90ms);
  const auto late = job.start(job.outsider(), Op::kGet);
  job.finish(early);
  job.pass(40ms);
  EXPECT_FALSE(late->has_value());
}

TEST_F(Chained, FollowersThatAreCutOffFromEachOtherHoldUpFewCalls) {
  job.faults.obstruct({route.at(1)}, {route.at(2)}, {}, kForGood);
  job.faults.obstruct({route.at(2)}, {route.at(1)}, {}, kForGood);
  int held_up = 0;
  for (const Instant end = job.cluster.now() + 10s; job.cluster.now() < end; job.pass(20ms)) {
    const Span took = time_of_put("new");
    EXPECT_LT(took, 110ms);
    held_up += took > 5ms ? 1 : 0;
  }
  EXPECT_GE(held_up, 1);
  EXPECT_LE(held_up, 6);
}

}  // namespace
}  // namespace holdfast::sim
