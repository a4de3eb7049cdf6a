#include <gtest/gtest.h>

#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

TEST(Replaced, AWaitEndsAsClosedAndNotAsATimeoutThatNeverRanOut) {
  Script job(Script::job(9, 4));
  const auto wait = std::make_shared<std::optional<Outcome>>();
  job.cluster.process(job.client())
      .call({.op = Op::kWait, .key = "never written", .timeout = 1h},
            [wait](std::optional<Outcome> outcome) { *wait = std::move(outcome); });
  job.pass(2s);
  job.faults.replace_while_alive({job.client()});
  EXPECT_EQ(job.finish(wait).status, Status::kClosed);
}

}  // namespace
}  // namespace holdfast::sim
