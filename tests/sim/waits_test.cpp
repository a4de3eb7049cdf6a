// Waits that last: what they cost, and how they end.
#include <gtest/gtest.h>

#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

Script::Pending start_call(Script& job, Rank rank, Call call) {
  auto pending = std::make_shared<std::optional<Outcome>>();
  job.cluster.process(rank).call(
      std::move(call), [pending](std::optional<Outcome> end) { *pending = std::move(end); });
  return pending;
}

Script::Pending start_wait(Script& job, Rank rank, std::string key, Duration timeout) {
  return start_call(job, rank, {.op = Op::kWait, .key = std::move(key), .timeout = timeout});
}

Job job_with_three_hops() {
  Job job = Script::job(64, 4);
  job.sites = uniform_sites(16, 4, 4);
  job.settings.link_budget = 16;
  return job;
}

TEST(Waits, ManyIdleOnesLeaveSlowLinksToOtherCallsThroughAFailover) {
  Job shape = Script::job(8, 4);
  shape.model.node_bytes_per_second = 1e6 / 8;
  Script job(shape);
  const std::string padding(100, 'x');
  std::vector<Script::Pending> waits;
  for (int number = 0; number < 2000; ++number) {
    for (Rank rank; rank.value < 8; rank = rank.next()) {
      const std::string key = std::to_string(number * 8 + rank.value) + padding;
      const Script::Pending wait = start_wait(job, rank, key, 10min);
      if (rank == job.client()) waits.push_back(wait);
    }
    job.pass(10ms);
  }
  job.faults.apply(FaultKind::kKill, {job.primary()}, kForGood);
  job.pass(5s);
  for (int put = 0; put < 30; ++put) {
    EXPECT_EQ(job.put("x").status, Status::kOk) << put;
    job.pass(1s);
  }
  for (size_t number = 0; number < waits.size(); number += 100) {
    const std::string key = std::to_string(number * 8 + job.client().value) + padding;
    ASSERT_EQ(job.finish(start_call(job, job.client(), {Op::kPut, key})).status, Status::kOk);
    EXPECT_EQ(job.finish(waits[number]).status, Status::kOk);
  }
}

TEST(Waits, ThroughAnyNumberOfHopsTheyTimeOut) {
  Script job(job_with_three_hops());
  std::vector<Script::Pending> waits;
  for (Rank rank; rank.value < 64; rank = rank.next()) {
    waits.push_back(start_wait(job, rank, "go", 6s + rank.value * 47ms));
    job.pass(15ms);
  }
  for (const Script::Pending& wait : waits) EXPECT_EQ(job.finish(wait).status, Status::kTimeout);
}

TEST(Waits, ThroughAnyNumberOfHopsTheyWakeAtOnceWheneverTheKeyIsWritten) {
  for (Span after = 50ms; after < 5s; after += 310ms) {
    Script job(job_with_three_hops());
    std::vector<Script::Pending> waits;
    for (Rank rank; rank.value < 64; rank = rank.next()) {
      waits.push_back(start_wait(job, rank, "go", 1min));
      job.pass(15ms);
    }
    job.pass(after);
    ASSERT_EQ(job.finish(start_call(job, job.client(), {Op::kPut, "go"})).status, Status::kOk);
    job.pass(20ms);
    for (const Script::Pending& wait : waits) EXPECT_TRUE(*wait) << after.count();
  }
}

// A hop holds one wait for all that are like it.
TEST(Waits, ThoseBehindOneThatIsHeldForLongerWakeAtOnce) {
  for (Span after = 2s; after < 9s; after += 700ms) {
    Script job(job_with_three_hops());
    for (int wait = 0; wait < 600; ++wait)
      start_wait(job, job.client(), std::to_string(wait) + std::string(1000, 'x'), 1min);
    std::vector<Script::Pending> waits;
    for (Span age{}; age < after; age += 100ms) {
      waits.push_back(start_wait(job, job.client(), Script::kKey, 1min));
      job.pass(100ms);
    }
    ASSERT_EQ(job.finish(start_call(job, job.primary(), {Op::kPut, Script::kKey})).status,
              Status::kOk);
    job.pass(20ms);
    EXPECT_EQ(std::ranges::count_if(waits, [](const auto& wait) { return !*wait; }), 0)
        << after.count();
  }
}

TEST(Waits, ThoseBehindOneThatTakesAnotherWayWakeAtOnce) {
  for (Rank moved; moved.value < 64; moved = moved.next()) {
    Script job(job_with_three_hops());
    std::vector<Script::Pending> waits{start_wait(job, moved, "go", 1min)};
    job.pass(10ms);
    for (Rank rank; rank.value < 64; rank = rank.next()) {
      waits.push_back(start_wait(job, rank, "go", 1min));
    }
    job.pass(10ms);
    job.faults.break_connections({moved});
    job.pass(300ms);
    ASSERT_EQ(job.finish(start_call(job, job.client(), {Op::kPut, "go"})).status, Status::kOk);
    job.pass(20ms);
    EXPECT_EQ(std::ranges::count_if(waits, [](const auto& wait) { return !*wait; }), 0)
        << moved.value;
  }
}

TEST(Waits, OneWhoseBlockArrivesAtItsTimeoutTimesOut) {
  Job shape = Script::job(9, 4);
  shape.model.node_bytes_per_second = 1e9 / 8;
  for (Duration timeout = 100ms; timeout < 400ms; timeout += 50ms) {
    Script job(shape);
    const Script::Pending wait = start_wait(job, job.client(), "block", timeout);
    start_call(job, job.outsider(), {Op::kPut, "block", Value::hollow("x", size_t{16} << 20)});
    EXPECT_NE(job.finish(wait).status, Status::kUnavailable) << timeout.count();
  }
}

TEST(Waits, OneWriteWakesThousandsOfThemWithAllTheirValues) {
  Job shape = Script::job(9, 4);
  shape.model.node_bytes_per_second = 1e9 / 8;
  Script job(shape);
  std::vector<Script::Pending> waits(4000);
  for (Script::Pending& wait : waits) wait = start_wait(job, job.client(), "go", 1min);
  job.pass(1500ms);
  start_call(job, job.outsider(), {Op::kPut, "go", Value::hollow("x", 30'000)});
  job.pass(2s);  // The values need one.
  EXPECT_EQ(std::ranges::count_if(waits, [](const auto& wait) { return !*wait; }), 0);
}

TEST(Waits, OneAmongManyOldOnesHearsOfAWriteBeyondACutLink) {
  Job shape = Script::job(9, 4);
  shape.model.stall_limit = 2s;  // As real sockets are set.
  Script job(shape);
  for (int wait = 0; wait < 5000; ++wait)
    start_wait(job, job.client(), std::to_string(wait), 10min);
  std::string key = "flag";
  while (job.view().primary(job.cluster.layout().range_of(key))->rank != job.primary()) key += 'x';
  const Script::Pending wait = start_wait(job, job.client(), key, 10min);
  job.pass(35s);
  job.faults.obstruct({job.client()}, {job.primary()}, {}, kForGood);
  job.faults.obstruct({job.primary()}, {job.client()}, {}, kForGood);
  ASSERT_EQ(job.finish(start_call(job, job.primary(), {Op::kPut, key})).status, Status::kOk);
  job.pass(5s);
  EXPECT_TRUE(*wait);
}

}  // namespace
}  // namespace holdfast::sim
