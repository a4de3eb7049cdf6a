// The search's last strike waits until nobody is suspended, so this one does not.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include "testing/sim/checks/aftermath.h"
#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

// The job has three domains.
void strike_beside_suspension(uint32_t nodes, Rank sleeper, DomainId domain) {
  Job job = Script::job(nodes, 0);
  job.sites = uniform_sites(nodes, 1, 2);
  harness::History history;
  Cluster cluster(job, 1);
  Invariants invariants(cluster);
  Injector faults(cluster, history, 2);
  Clients clients(cluster, history, {}, 3);
  Aftermath aftermath(cluster, clients, 4);
  const auto call = [&](Op op, int number) {
    const std::string key = std::to_string(number);
    const Value value = op == Op::kPut ? Value::copy_of(key) : Value();
    return clients.call_and_wait(cluster.process(sleeper), {.op = op, .key = key, .value = value});
  };
  for (int key = 0; key < 40; ++key) EXPECT_EQ(call(Op::kPut, key).status, Status::kOk);

  faults.apply(FaultKind::kPartition, {sleeper}, 4s);
  cluster.agenda().run_for(3s);
  EXPECT_EQ(cluster.view().suspended(), Ranks{sleeper});
  Ranks victims = faults.all_but({});
  std::erase_if(victims, [&](Rank rank) { return cluster.layout().domain_of(rank) != domain; });
  faults.apply(FaultKind::kPowerLoss, victims, kForGood);
  cluster.agenda().run_for(2s);

  ASSERT_FALSE(aftermath.council_is_lost());
  EXPECT_FALSE(aftermath.any_lost());
  aftermath.demand_usable();
  for (int key = 0; key < 40; ++key) {
    EXPECT_EQ(call(Op::kGet, key).value.bytes(), std::to_string(key));
  }
}

TEST(StrikeBesideSuspension, TakesNeitherAKeyNorTheCouncil) {
  for (const uint32_t nodes : {5, 6}) {
    for (uint32_t sleeper = 0; sleeper < nodes; ++sleeper) {
      for (const uint32_t step : {1, 2}) {
        SCOPED_TRACE(fmt::format("rank {} of {}, and {} domains on", sleeper, nodes, step));
        strike_beside_suspension(nodes, {sleeper}, {(sleeper / 2 + step) % 3});
      }
    }
  }
}

}  // namespace
}  // namespace holdfast::sim
