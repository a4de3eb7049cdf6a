#include <gtest/gtest.h>

#include "tests/sim/script.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

TEST(Replaced, AWaitEndsAsClosedAndNotAsATimeoutThatNeverRanOut) {
  Script job(Script::job(9, 4));
  const auto wait = std::make_shared<std::optional<Outcome>>();
  job.cluster.process(job.client())
      .call({.op = Op::kWait, .key = "never written", .timeout = 1h},
            [wait](std::optional<Outcome> outcome) { *wait = std::move(outcome); });
  job.pass(2s);
  // It wakes only once it has been replaced, or it could return before the restart has joined.
  Process& old = job.cluster.process(job.client());
  old.pause(false);
  job.faults.replace_while_alive({job.client()});
  job.until([&] { return !job.view().is_current(old.member()); });
  old.resume();
  EXPECT_EQ(job.finish(wait).status, Status::kClosed);
}

// Nobody dials a rank that is taken for dead, and it knows none of the processes that now run.
TEST(Replaced, ARankFindsTheJobOnRecordWhenAllThatItKnewWereRestarted) {
  Script job(Script::job(7, 3));
  job.put("kept");
  const Rank sleeper = job.client();
  Process& process = job.cluster.process(sleeper);
  process.pause(false);
  job.pass(1s);
  const Ranks others = job.faults.all_but({sleeper});
  const Call recover{.op = Op::kRecover, .value = encode_value(Recovery{{sleeper}})};
  job.cluster.process(others[0]).call(recover, [](const auto& /*outcome*/) {});
  job.until([&] { return job.view().is_dead(process.member()); });
  for (const Rank rank : others) {
    job.faults.apply(FaultKind::kKill, {rank}, kForGood);
    job.cluster.restart(rank);
    job.pass(3s);
  }
  process.resume();
  job.until([&] { return job.view().is_up(process.member()); });
  EXPECT_GT(job.count("stranger_on_record_asked"), 0);
  EXPECT_EQ(job.get(sleeper), "kept");
}

TEST(Replaced, ASettleEndsAsClosedAndNotAsUnknownForEver) {
  Job lossy = Script::job(9, 4);
  lossy.model.stall_limit = 500ms;  // Or the settle that follows the put would arrive in the end.
  Script job(lossy);
  job.faults.apply(FaultKind::kPartition, {job.client()}, 4s);
  const Outcome put = job.put("in doubt");
  ASSERT_EQ(put.status, Status::kUnknown);
  Process& old = job.cluster.process(job.client());
  job.faults.apply(FaultKind::kPause, {job.client()}, 10s);
  job.cluster.restart(job.client());
  job.until([&] { return old.peer().replaced(); });
  const auto settle = std::make_shared<std::optional<Outcome>>();
  old.call({.op = Op::kSettle, .argument = put.ticket},
           [settle](std::optional<Outcome> outcome) { *settle = std::move(outcome); });
  EXPECT_EQ(job.finish(settle).status, Status::kClosed);
}

TEST(Replaced, ConnectionsDoNotPileUpOverManyPowerLosses) {
  constexpr uint32_t kRanks = 5;
  // A connection for each peer and lane, and a second while two dials cross.
  constexpr uint32_t kMostSockets = (kRanks - 1) * 2 * 2;
  Script job(Script::job(kRanks, 3));
  for (uint32_t loss = 0; loss < kMostSockets; ++loss) {
    ASSERT_EQ(job.put(std::string(kLargeValueBytes, 'x')).status, Status::kOk);
    const Member old = job.view().member(job.client());
    job.faults.apply(FaultKind::kPowerLoss, {old.rank}, 2s);
    job.until([&] { return !job.view().is_current(old) && job.cluster.process(old.rank).live(); });
    job.pass(1s);
  }
  EXPECT_LE(job.cluster.process(job.primary()).most_sockets(), kMostSockets);
}

}  // namespace
}  // namespace holdfast::sim
