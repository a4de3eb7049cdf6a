// What repair may cost the calls, and what the calls may cost repair.

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

#include "testing/sim/measures/repair_run.h"
#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

// A range that still serves has lost a holder, and its learner has just been sent the table.
class Learning : public testing::Test {
 protected:
  Learning() {
    job.put("before");
    job.faults.apply(FaultKind::kKill, {job.holder(3)}, kForGood);
    job.until_sent(job.primary(), "CopyPage");
  }

  // The learner stays healthy for everyone else.
  void cut_learner_off(Span length) {
    job.faults.obstruct({job.outsider()}, {job.primary()}, {}, length);
  }

  Span time_to_put(std::string_view value) {
    const Instant began = job.cluster.now();
    EXPECT_EQ(job.finish(job.start(job.primary(), Op::kPut, value)).status, Status::kOk);
    return job.cluster.now() - began;
  }

  std::string what_the_learner_alone_has() {
    job.until([&] { return job.is_listed(job.outsider()); });
    job.faults.apply(FaultKind::kKill, {job.holder(0), job.holder(1), job.holder(2)}, kForGood);
    job.until([&] { return job.view().suspended().size() == 4 && job.serves(); });
    return job.get(job.client());
  }

  Script job{Script::job(9, 4)};
};

TEST_F(Learning, ALearnerHoldsUpNoCallWhileItsTableIsCopied) {
  cut_learner_off(60ms);
  EXPECT_LT(time_to_put("behind the walk"), 1ms);
  EXPECT_EQ(what_the_learner_alone_has(), "behind the walk");
}

TEST_F(Learning, AKeyThatIsErasedBehindTheWalkIsGone) {
  cut_learner_off(60ms);
  ASSERT_EQ(job.finish(job.start(job.primary(), Op::kErase)).status, Status::kOk);
  EXPECT_EQ(what_the_learner_alone_has(), "not_found");
}

TEST_F(Learning, ASlowLearnerIsDroppedAndNotAccused) {
  job.until_sent(job.primary(), "CopyStart");
  cut_learner_off(160ms);
  EXPECT_LT(time_to_put("without it"), 110ms);
  EXPECT_GT(job.count("slow_learner_dropped"), 0);
  job.until([&] { return job.is_listed(job.outsider()); });
  EXPECT_EQ(job.count("self_suspended"), 0);
  EXPECT_EQ(what_the_learner_alone_has(), "without it");
}

// Whether a paused holder is replaced within 2 s of the later of its pause and another rank's
// crash.
bool replaces_paused_holder(uint32_t copies, Span crash_after_pause) {
  Job plan = Script::job(12, copies);
  plan.settings.repair_delay = 30s;
  Script job(plan);
  job.put("value");
  const auto crash = [&] { job.faults.apply(FaultKind::kKill, {job.outsider(2)}, kForGood); };
  const auto pause = [&] { job.faults.apply(FaultKind::kPause, {job.holder(1)}, 1min); };
  crash_after_pause < 0s ? crash() : pause();
  job.pass(std::chrono::abs(crash_after_pause));
  EXPECT_FALSE(job.is_listed(job.outsider()));
  crash_after_pause < 0s ? pause() : crash();
  job.pass(2s);
  return job.is_listed(job.outsider());
}

TEST(SilentHolder, IsReplacedAtOnceOnlyNearACrashAndWithNoHolderToSpare) {
  EXPECT_TRUE(replaces_paused_holder(4, 5s));
  EXPECT_TRUE(replaces_paused_holder(4, -5s));
  EXPECT_FALSE(replaces_paused_holder(4, -35s));
  EXPECT_FALSE(replaces_paused_holder(5, 5s));
}

TEST(Learner, AValueThatIsWrittenBeforeItsPageIsSentOnce) {
  Script job(Script::job(9, 4));
  const std::string block(300'000, 'x');
  job.put(block);
  job.faults.obstruct({job.outsider()}, {job.primary()}, 30ms, 200ms);
  job.faults.apply(FaultKind::kKill, {job.holder(3)}, kForGood);
  job.until_sent(job.outsider(), "CopyAsk");
  const std::string newer(block.size(), 'y');
  ASSERT_EQ(job.put(newer).status, Status::kOk);
  job.until([&] { return job.is_listed(job.outsider()); });
  EXPECT_LT(job.cluster.process(job.outsider()).traffic().bytes_received, block.size() * 3 / 2);

  job.faults.apply(FaultKind::kKill, {job.holder(0), job.holder(1), job.holder(2)}, kForGood);
  job.until([&] { return job.view().suspended().size() == 4 && job.serves(); });
  EXPECT_TRUE(job.get(job.client()) == newer);
}

// It answers every small message, and an idle job has no write that would show the fault.
TEST(Learner, OneThatLosesLargePacketsIsPassedOver) {
  for (const size_t bytes : {10'000, 300'000}) {
    Job shape = Script::job(9, 3);
    shape.model.stall_limit = 2s;
    Script job(shape);
    const std::string value(bytes, 'x');
    job.put(value);
    job.faults.drop_large_packets({job.holder(0)}, {job.outsider()}, kForGood);
    job.faults.apply(FaultKind::kKill, {job.holder(2)}, kForGood);
    job.until([&] { return !job.serves(); });
    const Instant began = job.cluster.now();
    job.until([&] { return job.serves(); });
    EXPECT_LT(job.cluster.now() - began, 10s) << bytes;
    EXPECT_FALSE(job.is_listed(job.outsider()));
    EXPECT_TRUE(job.get(job.client()) == value);
    job.until([&] {
      return job.view().range(job.cluster.layout().range_of(Script::kKey)).fillers.empty();
    });
    EXPECT_LT(job.cluster.now() - began, 10s) << bytes;
    EXPECT_FALSE(job.is_listed(job.outsider()));
  }
}

void pause_one_in(uint32_t step, Script& job) {
  const auto is_out = [&](Rank rank) { return !job.view().is_up(rank); };
  Ranks victims;
  for (Rank rank; rank.value < job.cluster.layout().size(); rank.value += step) {
    if (!job.view().is_seated(job.view().member(rank))) victims.push_back(rank);
  }
  job.faults.apply(FaultKind::kPause, victims, kForGood);
  job.until([&] { return std::ranges::all_of(victims, is_out); });
}

TEST(Repair, KeysServeWithinASecondHoweverManyAreSilent) {
  Script job(Script::job(700, 3));
  pause_one_in(5, job);
  job.pass(600ms);
  for (RangeId id; id.value < job.cluster.layout().size(); id = id.next()) {
    const bool has_holder = std::ranges::any_of(job.view().range(id).holders,
                                                [&](Member who) { return job.view().is_up(who); });
    ASSERT_EQ(job.view().serves(id), has_holder) << id.value;
  }
  EXPECT_LT(job.count("fill_started"), job.count("copy_while_too_few") / 2);
}

TEST(Repair, CopiesWaitAMomentWhenTooManyAreSilentToHaveFailed) {
  Script job(Script::job(400, 3));
  pause_one_in(4, job);
  job.pass(50ms);
  const uint64_t at_once = job.count("copy_while_too_few");
  job.pass(1s);
  EXPECT_LT(at_once, job.count("copy_while_too_few") / 4);
}

// Simulated time does not depend on the machine, so these limits are safe in a test.
Report repaired(RepairOptions options, double load) {
  options.job.load = load;
  const Report report = run_repair(options);
  EXPECT_EQ(report["ok"], true) << report.dump(2);
  EXPECT_EQ(report["suspensions_of_healthy_ranks"], 0) << "load " << load;
  EXPECT_EQ(report["errors_afterwards"], 0) << "load " << load;
  return report;
}

TEST(RepairUnderLoad, RowsAreBackOnTheFloorAboutAsSoonAsOnIdleLinks) {
  const Report idle = repaired({}, 0);
  // Two survivors send four ranges.
  EXPECT_LT(idle["on_floor_s"], 1.15 * 2 * idle["one_copy_s"].get<double>());
  for (const double load : {0.85, 4.7}) {
    const Report report = repaired({}, load);
    EXPECT_LT(report["on_floor_s"], 1.25 * idle["on_floor_s"].get<double>()) << "load " << load;
    EXPECT_LT(report["full_copies_s"], 3 * idle["full_copies_s"].get<double>()) << "load " << load;
    EXPECT_GT(report["goodput_meanwhile"], 0.7 * report["goodput_before"].get<double>());
  }
}

TEST(RepairUnderLoad, RepairAndLeaveEndInAFloodOfPutsOrGets) {
  for (const bool leave : {false, true}) {
    RepairOptions options{.range_megabytes = 2, .victims = 1, .leave = leave};
    options.job.nodes = 16;
    options.job.gets = leave;
    const double idle = repaired(options, 0)["full_copies_s"];
    EXPECT_LT(repaired(options, 4.7)["full_copies_s"], 3 * idle) << "leave " << leave;
  }
}

}  // namespace
}  // namespace holdfast::sim
