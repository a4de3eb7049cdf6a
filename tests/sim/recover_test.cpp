// `recover` over real link policy, whose budget for dials the dead use up.

#include <gmock/gmock.h>

#include "tests/sim/script.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

int tries_to_recover(uint32_t ranks_per_node, uint32_t links, Span wait) {
  Job plan = Script::job(96, 4);
  plan.sites = uniform_sites(96, ranks_per_node, 0);
  plan.settings.link_budget = links;
  Script job(plan);
  job.pass(2s);
  const Layout& layout = job.cluster.layout();
  Ranks dead = job.faults.all_but({});
  std::erase_if(dead, [&](Rank rank) { return layout.node_of(rank).value % 3 == 0; });
  job.faults.apply(FaultKind::kPowerLoss, dead, kForGood);
  job.pass(wait);
  const std::string recovery = encode(Recovery{.dead = dead, .accept_old_values = true});
  int tries = 1;
  while (tries < 20 && job.finish(job.start({0}, Op::kRecover, recovery)).status != Status::kOk) {
    ++tries;
  }
  return tries;
}

TEST(RecoverAmongTheSilent, NeedsOneTryWhileOneRankCanAskEveryVoter) {
  for (const uint32_t ranks_per_node : {1U, 3U}) {
    for (const uint32_t links : {1U, 24U}) {
      EXPECT_EQ(tries_to_recover(ranks_per_node, links, 10s), 1) << ranks_per_node << " " << links;
    }
  }
}

TEST(RecoverAmongTheSilent, NeedsOneTryThroughCanvassers) {
  for (const uint32_t links : {1U, 24U}) {
    for (const Span wait : {1s, 10s}) EXPECT_EQ(tries_to_recover(5, links, wait), 1) << links;
  }
}

}  // namespace
}  // namespace holdfast::sim
