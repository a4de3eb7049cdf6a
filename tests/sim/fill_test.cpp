// A range that has fallen below the floor serves while its new members are being sent the rows.

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "testing/sim/measures/repair_run.h"
#include "tests/sim/fill_job.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

TEST(Fill, EveryCallIsServedBeforeTheRowsHaveMoved) {
  FillJob job;
  job.begin_fill(FaultKind::kKill);
  job.write_some();
  EXPECT_EQ(job.read_some(), "new not_found old");
  EXPECT_EQ(job.scan().status, Status::kOk);
  EXPECT_FALSE(job.is_whole());
  job.until([&] { return job.is_whole(); });
  EXPECT_TRUE(job.state().reserves.empty());
}

TEST(Fill, ItsWritesOutliveAllTheOldHoldersAndAReset) {
  FillJob job;
  job.begin_fill(FaultKind::kKill);
  job.write_some();
  job.lose_survivors(FaultKind::kKill);
  job.until([&] { return job.view().has_lost_keys(job.range); });
  EXPECT_EQ(job.read_some(), "new not_found lost");
  EXPECT_TRUE(job.scan().is_lost);
  for (const Op op : {Op::kPutIf, Op::kErase, Op::kEraseIf, Op::kAdd, Op::kWait}) {
    EXPECT_EQ(job.told(job.call(op, 2)), "lost") << static_cast<int>(op);
  }
  EXPECT_EQ(job.told(job.call(Op::kPut, 3, "again")), "ok");
  job.check();

  const Recovery reset{.reset_lost = true};
  job.finish(job.start(job.client(), {.op = Op::kRecover, .value = encode_value(reset)}));
  job.until([&] { return job.is_whole(); });
  EXPECT_EQ(job.read_some(), "new not_found not_found");
  EXPECT_EQ(job.read(3), "again");
  job.pass(2s);
  check_copies_agree(job.cluster);
}

TEST(Fill, OlderKeysAreOnlyUnavailableWhileTheSurvivorsArePaused) {
  FillJob job;
  job.begin_fill(FaultKind::kKill);
  job.write_some();
  job.lose_survivors(FaultKind::kPause);
  EXPECT_EQ(job.read_some(), "new not_found unavailable");
  EXPECT_EQ(job.told(job.call(Op::kPutIf, 2, "if absent")), "unavailable");
  EXPECT_EQ(job.told(job.scan()), "unavailable");
  EXPECT_EQ(job.told(job.call(Op::kPut, 3, "without them")), "ok");
  job.faults.heal();
  job.until([&] { return job.is_whole(); });
  EXPECT_EQ(job.read_some(), "new not_found old");
  EXPECT_EQ(job.read(3), "without them");
}

TEST(Fill, WritesOfMissingKeysHoldUpNoOtherCallOfTheirRank) {
  for (const Duration retry_for : {Duration{}, Duration{1min}}) {
    constexpr int kWrites = 3000;
    std::map<Status, int> ends;
    FillJob job;
    job.begin_fill(FaultKind::kKill);
    job.lose_survivors(FaultKind::kPause);
    for (int write = 0; write < kWrites; ++write) {
      job.cluster.process(job.client())
          .call({.op = Op::kErase, .key = job.keys[2], .retry_for = retry_for},
                [&](const std::optional<Outcome>& outcome) { ++ends[outcome.value().status]; });
    }
    for (int put = 0; put < 10; ++put) {
      job.pass(300ms);
      const Instant began = job.cluster.now();
      EXPECT_EQ(job.told(job.call(Op::kPut, 3, "other")), "ok");
      EXPECT_LT(seconds_of(job.cluster.now() - began), 0.25);
    }
    job.faults.heal();
    job.until([&] { return job.is_whole(); });
    job.pass(1s);
    const std::map<Status, int> served{{Status::kOk, 1}, {Status::kNotFound, kWrites - 1}};
    const std::map<Status, int> failed{{Status::kUnavailable, kWrites}};
    EXPECT_EQ(ends, retry_for > Duration{} ? served : failed);
    EXPECT_LT(job.count("write_of_missing_key"), 20 * kWrites);
  }
}

TEST(Fill, PausedHoldersBringEverythingBackAfterTheSurvivorsHaveDied) {
  FillJob job;
  job.call(Op::kPut, 3, "still in their tails");
  job.begin_fill(FaultKind::kPause);
  job.write_some();
  job.lose_survivors(FaultKind::kKill);
  EXPECT_EQ(job.read_some(), "new not_found unavailable");
  job.faults.heal();
  job.until([&] { return job.is_whole(); });
  EXPECT_EQ(job.read_some(), "new not_found old");
  EXPECT_EQ(job.read(3), "still in their tails");
}

TEST(Fill, AHolderThatMissedAnEarlierWriteSuppliesNothing) {
  FillJob job;
  job.faults.apply(FaultKind::kPause, {job.holder(3)}, kForGood);
  job.until([&] { return job.state().holders.size() == 3; });
  job.call(Op::kPut, 2, "missed");
  job.faults.apply(FaultKind::kKill, {job.holder(2)}, kForGood);
  job.until([&] { return !job.state().fillers.empty(); });
  job.write_some();
  job.lose_survivors(FaultKind::kKill);
  job.faults.heal();
  job.until([&] { return job.view().is_up(job.holder(3)) && job.view().has_lost_keys(job.range); });
  EXPECT_EQ(job.read_some(), "new not_found lost");
}

TEST(Fill, TheLastHoldersLeaveOnlyOnceTheRowsHaveMoved) {
  for (const uint64_t manner : {uint64_t{0}, kAfterError}) {
    FillJob job(/*blocks=*/300);
    job.begin_fill(FaultKind::kKill);
    int left = 0;
    for (const Rank rank : {job.holder(0), job.holder(1)}) {
      job.cluster.process(rank).call({.op = Op::kLeave, .argument = manner, .timeout = 1h},
                                     [&](const auto& /*outcome*/) { ++left; });
    }
    job.until([&] { return left == 2; });
    job.faults.apply(FaultKind::kKill, {job.holder(0), job.holder(1)}, kForGood);
    EXPECT_EQ(job.read(2), "old");
  }
}

// Counts the messages by which a range's new members join and are filled.
struct FillSteps final : Observer {
  explicit FillSteps(FillJob& job) : range(job.range) { job.cluster.watch(*this); }

  void on_send(const Process& /*from*/, Member /*to*/, const Envelope& envelope) override {
    const auto note = [&](const auto* message) {
      taken += message != nullptr && message->term.range == range ? 1 : 0;
    };
    note(std::get_if<CopyStart>(&envelope.message));
    note(std::get_if<CopyAsk>(&envelope.message));
    note(std::get_if<CopyPage>(&envelope.message));
  }

  RangeId range;
  int taken = 0;
};

struct FillBlow {
  FaultKind fault;
  bool hits_survivors;  // Or else the rank that has the most of the log without being a holder.
};

// Writes and reads go on, but leave the last small key alone.
void run_calls_for_steps(FillJob& job, FillSteps& steps, int count) {
  const int end = steps.taken + count;
  Dice dice(job.cluster.now().count());
  for (int turn = 0; turn < 150 && steps.taken < end; ++turn) {
    const Op op = dice.one_of({Op::kPut, Op::kPut, Op::kGet, Op::kGet, Op::kErase, Op::kPutIf});
    const std::string value = op == Op::kPut || op == Op::kPutIf ? std::to_string(dice.next()) : "";
    job.start(job.client(),
              {op, job.keys[dice.below(FillJob::kSmallKeys - 1)], Value::copy_of(value)});
    job.cluster.agenda().run_until([&] { return steps.taken >= end; }, 4ms);
  }
}

void deal(FillJob& job, FillBlow blow) {
  const Rank newcomer = job.state().fillers.empty() ? job.outsider() : job.filler();
  job.faults.apply(blow.fault,
                   blow.hits_survivors ? Ranks{job.holder(0), job.holder(1)} : Ranks{newcomer},
                   kForGood);
}

// At most two of the members crash, so everything must come back with those that were paused.
void strike_twice(FaultKind first, FillBlow second, int second_at, FillBlow third, int third_at) {
  FillJob job(/*blocks=*/4);
  FillSteps steps(job);
  job.faults.apply(first, {job.holder(2), job.holder(3)}, kForGood);
  run_calls_for_steps(job, steps, second_at);
  deal(job, second);
  run_calls_for_steps(job, steps, third_at);
  deal(job, third);
  run_calls_for_steps(job, steps, 20);
  job.faults.heal();
  job.until([&] { return job.is_whole(); });
  for (size_t key = 0; key < job.keys.size(); ++key) {
    EXPECT_NE(job.call(Op::kGet, key).status, Status::kUnavailable) << key;
  }
  job.check();
}

TEST(Fill, SecondAndThirdFailuresAtEveryStepLoseNothing) {
  using enum FaultKind;
  const std::vector<std::tuple<FaultKind, FillBlow, FillBlow>> orders{
      {kKill, {kPause, true}, {kPause, false}}, {kKill, {kPause, false}, {kPause, true}},
      {kPause, {kKill, true}, {kPause, false}}, {kPause, {kPause, false}, {kKill, true}},
      {kPause, {kKill, false}, {kKill, false}}, {kPause, {kPause, true}, {kKill, false}}};
  for (size_t order = 0; order < orders.size(); ++order) {
    const auto& [first, second, third] = orders[order];
    for (int second_at = 1; second_at <= 14; ++second_at) {
      for (const int third_at : {1 + second_at % 4, 5 + second_at}) {
        SCOPED_TRACE(fmt::format("order {}, steps {} and {}", order, second_at, third_at));
        ASSERT_NO_THROW(strike_twice(first, second, second_at, third, third_at));
      }
    }
  }
}

TEST(Fill, TheStallDoesNotGrowWithTheData) {
  for (const uint32_t victims : {2, 3}) {
    for (const double megabytes : {0.4, 4.0}) {
      const Report report = run_repair({.range_megabytes = megabytes, .victims = victims});
      EXPECT_EQ(report["ok"], true) << report.dump(2);
      EXPECT_LT(report["keys_back_s"], 0.3) << victims << " victims, " << megabytes << " MB";
    }
  }
}

}  // namespace
}  // namespace holdfast::sim
