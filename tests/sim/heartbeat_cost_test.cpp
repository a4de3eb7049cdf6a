#include <gtest/gtest.h>

#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

struct HeartbeatCounter : sim::Observer {
  void on_send(const Process& from, Member /*to*/, const Envelope& envelope) override {
    const auto* beat = std::get_if<Heartbeat>(std::get_if<MembershipMessage>(&envelope.message));
    if (beat != nullptr && &from == sender) ++count;
  }
  const Process* sender = nullptr;
  int count = 0;
};

int heartbeats_a_second_of_busy_primary(Span latency) {
  HeartbeatCounter counter;
  Job plan = Script::job(6, 3);
  plan.model.latency = latency;
  Script job(plan);
  job.cluster.watch(counter);
  for (int gets = 0; gets < 600; ++gets, job.pass(5ms)) {
    if (gets == 400) counter.sender = &job.cluster.process(job.primary());
    job.start(job.client(), Op::kGet);
  }
  counter.sender = nullptr;
  job.pass(1s);
  return counter.count;
}

TEST(HeartbeatCost, ABusyRankBeatsFasterOnlyWhileItsRoundsArePrompt) {
  EXPECT_NEAR(heartbeats_a_second_of_busy_primary(20us), 18.5, 1.5);
  EXPECT_NEAR(heartbeats_a_second_of_busy_primary(40ms), 10, 1);
}

}  // namespace
}  // namespace holdfast::sim
