// Ranks that leave, with and without an error, and the checker that watches them go.

#include <gmock/gmock.h>

#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Each process exits when its call returns.
void leave(Script& job, const Ranks& ranks, uint64_t how) {
  for (const Rank rank : ranks) {
    Process& process = job.cluster.process(rank);
    process.call({.op = Op::kLeave, .argument = how},
                 [&](const std::optional<Outcome>& /*outcome*/) { job.cluster.kill(process); });
  }
}

size_t still_running(Script& job, const Ranks& ranks) {
  return std::ranges::count_if(ranks, [&](Rank rank) { return job.cluster.process(rank).live(); });
}

Ranks first_holders(const Script& job) {
  return {job.holder(0), job.holder(1), job.holder(2), job.holder(3)};
}

TEST(WayOut, RanksThatHaveFailedGoWithoutRoomForTheirCopiesButOneStaysWithTheLast) {
  for (const uint64_t how : {uint64_t{0}, kAfterError}) {
    Job plan = Script::job(9, 4);
    plan.settings.memory_budget = 1 << 20;
    Script job(plan);
    const Ranks holders = first_holders(job);
    ASSERT_EQ(job.put(std::string(500'000, 'v')).status, Status::kOk);
    for (const Rank rank : job.faults.all_but(holders)) {
      job.cluster.process(rank).memory().limit(100'000);
    }
    leave(job, holders, how);
    job.pass(20s);
    EXPECT_EQ(still_running(job, holders), how == kAfterError ? 1U : 4U);
    job.cluster.process(job.client()).memory().lift();
    job.pass(20s);
    EXPECT_EQ(job.get(job.client()).size(), 500'000U);
  }
}

TEST(WayOut, RanksThatHaveFailedHandOverInFullIfTheyCan) {
  Script job(Script::job(9, 4));
  const Ranks holders = first_holders(job);
  job.put("value");
  leave(job, holders, kAfterError);
  job.pass(2s);
  EXPECT_EQ(still_running(job, holders), 0U);
  EXPECT_EQ(job.count("released_after_error"), 0U);
  EXPECT_EQ(job.get(job.client()), "value");
}

TEST(WayOut, ALeaveDoesNotWaitForASilentDomain) {
  for (uint32_t leaver = 3; leaver < 9; ++leaver) {
    Job plan = Script::job(9, 4);
    plan.sites = uniform_sites(9, 1, 3);
    plan.settings.repair_delay = 30s;
    Script job(plan);
    job.put("value");
    job.faults.apply(FaultKind::kPause, first_ranks(3), kForGood);
    job.pass(2s);
    leave(job, {{leaver}}, 0);
    job.pass(2s);
    EXPECT_EQ(still_running(job, {{leaver}}), 0U) << leaver;
  }
}

TEST(WayOut, TheCheckerObjectsToARankThatGoesWithACopy) {
  Script job(Script::job(12, 4));
  OneWayOut checker(job.cluster);
  for (const Rank rank : job.faults.all_but({})) {
    EXPECT_THAT([&] { checker.on_way_out(job.cluster.process(rank)); },
                ThrowsMessage<Violation>(HasSubstr("was let go with a")));
  }
}

TEST(WayOut, TheCheckerObjectsToAnEndUnderARankThatWasSilentOnlyInAFreeze) {
  Script job(Script::job(9, 4));
  const Rank worker = job.client();
  const Ranks others = job.faults.all_but({worker});
  for (const Rank rank : others) {
    job.cluster.process(rank).call({.op = Op::kClose, .timeout = 1h}, [](const auto&) {});
  }
  job.faults.apply(FaultKind::kPause, {worker}, kForGood);
  job.pass(1s);
  job.faults.apply(FaultKind::kPause, others, 1min);
  job.pass(61s);
  ASSERT_FALSE(job.cluster.ended());
  EXPECT_THAT([&] { job.cluster.note_end(job.cluster.process(others[0])); },
              ThrowsMessage<Violation>(HasSubstr("ended the job while")));
}

}  // namespace
}  // namespace holdfast::sim
