// A key is Lost only on proof that its holders are gone.

#include <gtest/gtest.h>

#include "tests/sim/script.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

Job on_many_machines() {
  Job job = Script::job(12, 3);
  job.model.one_machine = false;
  return job;
}

// A cut loses the messages that it holds up.
Job unanswering() {
  Job job = on_many_machines();
  job.model.stall_limit = 500ms;
  return job;
}

Ranks all_holders(const Script& job) { return {job.holder(0), job.holder(1), job.holder(2)}; }

bool is_told_lost(Script& job) {
  const Outcome outcome = job.finish(job.start(job.client(), Op::kGet));
  EXPECT_EQ(outcome.status, Status::kUnavailable);
  return outcome.is_lost;
}

void declare(Script& job, const Recovery& recovery) {
  const Outcome outcome = job.finish(job.start(job.client(), Op::kRecover, encode(recovery)));
  EXPECT_EQ(outcome.status, Status::kOk);
}

TEST(Lost, IsNotSaidOfHoldersBehindAFirewallAndNothingTakesTheirCopies) {
  Script job(on_many_machines());
  job.put("value");
  const Ranks holders = all_holders(job);
  job.faults.reject(holders, 10s);
  job.until([&] {
    return std::ranges::all_of(holders, [&](Rank rank) { return job.view().is_dead({rank}); });
  });
  EXPECT_FALSE(is_told_lost(job));
  declare(job, {.reset_lost = true});
  job.pass(15s);
  EXPECT_EQ(job.get(job.client()), "value");
}

TEST(Lost, IsSaidOnceTheUserHasDeclaredTheHoldersDead) {
  Script job(on_many_machines());
  job.put("value");
  job.faults.apply(FaultKind::kKill, all_holders(job), kForGood);
  job.pass(3s);
  EXPECT_FALSE(is_told_lost(job));
  declare(job, {all_holders(job)});
  EXPECT_TRUE(is_told_lost(job));
}

TEST(Lost, IsSaidAtOnceOnTheKernelsWord) {
  Job plan = on_many_machines();
  plan.model.one_machine = true;
  Script job(plan);
  job.put("value");
  job.faults.apply(FaultKind::kKill, all_holders(job), kForGood);
  EXPECT_TRUE(is_told_lost(job));
}

// The records that make a write happen once are lost with the range.
TEST(Lost, ALateCopyOfAWriteDoesNotHappenAgainAfterAReset) {
  Job plan = Script::job(32, 3);
  plan.settings.link_budget = 1;  // A hop passes the copy on to its target's next process.
  plan.model.double_chance = 0.5;
  plan.model.lateness = 10s;
  Script job(plan);
  for (const Rank rank : job.faults.all_but(all_holders(job))) {
    job.finish(job.start(rank, Op::kAdd, "", 1));
  }
  job.check();
  job.faults.apply(FaultKind::kKill, all_holders(job), 100ms);
  job.until([&] {
    return std::ranges::none_of(all_holders(job),
                                [&](Rank rank) { return job.view().is_current({rank}); });
  });
  declare(job, {.reset_lost = true});
  job.pass(12s);
  EXPECT_EQ(job.finish(job.start(job.client(), Op::kGet)).status, Status::kNotFound);
  EXPECT_GT(job.count("write_from_before_reset"), 0U);
}

// The client's add happens and is read, but its answer never arrives. Then every holder dies.
Script::Pending add_unanswered(Script& job, Call add) {
  const auto outcome = std::make_shared<std::optional<Outcome>>();
  job.check();
  job.cluster.process(job.client()).call(std::move(add), [outcome](std::optional<Outcome> got) {
    *outcome = std::move(got);
  });
  job.until_sent(job.primary(), "Append");
  job.faults.apply(FaultKind::kPartition, {job.client()}, 1s);
  EXPECT_EQ(job.finish(job.start(job.outsider(), Op::kGet)).status, Status::kOk);
  job.faults.apply(FaultKind::kKill, all_holders(job), kForGood);
  job.pass(10s);
  return outcome;
}

TEST(Lost, AResetDoesNotSettleAWriteThatWasReadAsNeverHavingHappened) {
  Script job(unanswering());
  const Outcome add =
      job.finish(add_unanswered(job, {.op = Op::kAdd, .key = Script::kKey, .argument = 1}));
  ASSERT_EQ(add.status, Status::kUnknown);
  declare(job, {all_holders(job), true});
  EXPECT_EQ(job.finish(job.start(job.client(), Op::kSettle, "", add.ticket)).status,
            Status::kInvalid);
}

// One view finds the holders gone and resets the range, so the origin never sees it lost.
TEST(Lost, AWriteThatIsStillBeingRepeatedDoesNotHappenAgainAfterAReset) {
  Script job(unanswering());
  const auto add =
      add_unanswered(job, {.op = Op::kAdd, .key = Script::kKey, .argument = 1, .retry_for = 1h});
  declare(job, {all_holders(job), true});
  EXPECT_EQ(job.finish(add).status, Status::kUnknown);
  EXPECT_EQ(job.finish(job.start(job.client(), Op::kGet)).status, Status::kNotFound);
}

// Its gateway was paused, say, and reads the write only after the reset.
TEST(Lost, AGuestsWriteFromBeforeAResetNeitherHappensNorIsSettled) {
  Script job(on_many_machines());
  Authorship author{.id = {{{kMaxRanks}}, 1}, .granted_in = job.view().epoch()};
  const auto status_of = [&](Op op) {
    const auto outcome = std::make_shared<std::optional<Outcome>>();
    job.cluster.process(job.client())
        .call({.op = op, .key = Script::kKey, .author = author},
              [outcome](std::optional<Outcome> got) { *outcome = std::move(got); });
    return job.finish(outcome).status;
  };
  job.check();
  job.faults.apply(FaultKind::kKill, all_holders(job), kForGood);
  job.pass(3s);
  declare(job, {all_holders(job), true});
  EXPECT_EQ(status_of(Op::kPut), Status::kUnavailable);
  EXPECT_EQ(status_of(Op::kSettle), Status::kInvalid);
  author.granted_in = job.view().epoch();
  EXPECT_EQ(status_of(Op::kPut), Status::kOk);
}

}  // namespace
}  // namespace holdfast::sim
