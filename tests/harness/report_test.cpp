#include "testing/harness/chaos/report/report.h"

#include <gtest/gtest.h>

#include <numeric>

namespace holdfast::harness {
namespace {

using namespace std::chrono_literals;

// Ten seconds of a job that loses node 1, which has ranks 2 and 3, after five.
Timeline clean_run() {
  const Plan plan{.faults = {"kill:node=1@5"}, .seconds = 10};
  Timeline timeline{.plan = to_json_text(plan), .nodes = std::vector<uint32_t>(plan.shape.nodes)};
  timeline.ticks.assign(40, {.requests_sent = 100});
  timeline.findings.audited_keys = plan.audited_keys();
  timeline.views = {
      {.at = 0s, .fewest_copies = 4},
      {.at = 5s, .fewest_copies = 3, .short_ranges = 8, .newly_suspended = {{2}, {3}}},
      {.at = 7s, .fewest_copies = 4}};
  return timeline;
}

TEST(Report, ComparesTheStormWithTheCalm) {
  Timeline timeline = clean_run();
  timeline.ticks[0].requests_sent = 9999;
  timeline.ticks[21].requests_sent = 300;
  timeline.views[1].newly_suspended.push_back({4});
  const Report report({}, timeline);
  EXPECT_TRUE(report.ok());
  EXPECT_EQ(report.calm_requests_per_second, 400);
  EXPECT_EQ(report.peak_requests_per_second, 600);
  EXPECT_EQ(report.full_copies, 2s);
  EXPECT_EQ(report.fewest_copies, 3);
  EXPECT_EQ(report.healthy_suspensions, 1);
}

TEST(Report, ManyFindingsOfOneFlawHideNoOther) {
  Timeline timeline = clean_run();
  Findings others;
  for (int count = 0; count < 1000; ++count) timeline.findings.add({Flaw::kUnusable, "slow", ""});
  others.add({Flaw::kLost, "gone", ""});
  timeline.findings.merge(others);
  EXPECT_LT(timeline.findings.violations.size(), 100);
  EXPECT_FALSE(Report({}, timeline).verdict.kept(1));
}

TEST(Report, AnAcceptanceRunFailsOnAnyOneCriterion) {
  Timeline clean = clean_run();
  clean.plan = to_json_text(
      {.faults = {"kill:node=1@5"}, .is_acceptance = true, .seconds = 10, .bursts = {2}});
  clean.findings.bursts = {{.bytes = 1}};
  clean.ticks[0].calls = 1000;
  clean.closed = 13s;
  EXPECT_TRUE(to_text(Report({}, clean)).ends_with("\nPASSED\n"));
  const std::vector<void (*)(Timeline&)> flaws{
      [](Timeline& run) { run.ticks[3].small_stall = 2001ms; },
      [](Timeline& run) { run.ticks[3].small_errors = 1; },
      [](Timeline& run) { run.findings.shed_calls = 1; },
      [](Timeline& run) { run.findings.bursts[0].unfinished_ranks = 1; },
      [](Timeline& run) { run.findings.bursts.clear(); },
      [](Timeline& run) { --run.findings.audited_keys; },
      [](Timeline& run) { run.views[2].newly_suspended = {{9}}; },
      [](Timeline& run) { run.views[2].short_ranges = 1; },
      [](Timeline& run) { run.closed = {}; }};
  for (const auto flaw : flaws) {
    Timeline run = clean;
    flaw(run);
    const Report report({}, run);
    EXPECT_TRUE(!report.ok() && to_text(report).ends_with("\nFAILED\n")) << to_text(report);
  }
}

// The clean run on two machines. The host of the second, which has nodes 2 and up, takes three
// quarters of its time from the eighth second on.
Timeline run_with_weak_machine() {
  Timeline timeline = clean_run();
  std::iota(timeline.nodes.begin(), timeline.nodes.end(), 0);
  timeline.machines = {{.first_node = 2}, {.first_node = 0}};
  for (Duration at = 500ms; at <= 20s; at += 500ms) {
    const MachineReading sound{.at = at, .user = 4s, .fixed_work = 1ms};
    const MachineReading weak{.at = at, .user = 1s, .stolen = 3s, .fixed_work = 3ms};
    timeline.machines[0].readings.push_back(at > 8s ? weak : sound);
    timeline.machines[1].readings.push_back(sound);
  }
  return timeline;
}

TEST(Report, ShowsEachSuspensionBesideItsMachineAndJudgesNoneAfterTheLoad) {
  Timeline timeline = run_with_weak_machine();
  timeline.later_views = {{.at = 15s, .short_ranges = 3, .newly_suspended = {{0}, {5}, {6}}}};
  const Report report({}, timeline);
  EXPECT_EQ(report.healthy_suspensions, 0);
  EXPECT_EQ(report.full_copies, 2s);
  const std::string text = to_text(report);
  for (const char* line :
       {"2 ranks at 5.0 s, on the machine of node 0 (0% stolen, speed 1.00)",
        "1 ranks at 15.0 s, on the machine of node 0 (0% stolen, speed 2.00)",
        "2 ranks at 15.0 s, on the machine of node 2 (75% stolen, speed 0.67)", "3 ranges short"}) {
    EXPECT_NE(text.find(line), std::string::npos) << text;
  }
}

TEST(Report, NamesTheMachinesOfTheLongestCalls) {
  Timeline timeline = run_with_weak_machine();
  for (Duration took = 1s; took <= 30s; took += 1s) {
    timeline.findings.merge({.long_puts = {{.op = core::Op::kPut, .key = "b", .took = took}}});
  }
  timeline.findings.merge({.late_calls = {{.rank = {5}, .key = "a", .end = 12s, .took = 1950ms}}});
  const Report report({}, timeline);
  EXPECT_TRUE(report.ok());
  ASSERT_EQ(report.weak_spots.long_puts.size(), 20);
  EXPECT_EQ(report.weak_spots.long_puts.front().call.took, 30s);
  EXPECT_EQ(report.weak_spots.long_puts.back().call.took, 11s);
  const std::string text = to_text(report);
  EXPECT_NE(text.find("rank 5 on the machine of node 2 (75% stolen"), std::string::npos) << text;
}

TEST(Report, GivesEachEventItsOwnFigures) {
  Timeline timeline = clean_run();
  timeline.plan = to_json_text({.faults = {"kill:node=1@5+2"}, .seconds = 10});
  timeline.ticks[19].stall = 10ms;
  timeline.ticks[20].stall = 300ms;
  timeline.ticks[28].errors = 7;
  timeline.views[1].epoch = {2};
  timeline.views[2].epoch = {5};
  timeline.views[2].newly_suspended = {{9}};
  const std::vector<Phase> phases = Report({}, timeline).phases;
  ASSERT_EQ(phases.size(), 3);
  EXPECT_EQ(phases[0].load.stall, 10ms);
  EXPECT_EQ(phases[1].load.stall, 300ms);
  EXPECT_EQ(phases[1].load.errors + phases[1].healthy_suspensions, 0);
  EXPECT_EQ(phases[1].views, 2);
  EXPECT_EQ(phases[2].event, "kill:node=1@5+2 ends");
  EXPECT_EQ(phases[2].load.errors, 7);
  EXPECT_EQ(phases[2].views, 3);
  EXPECT_EQ(phases[2].healthy_suspensions, 1);
}

TEST(Report, TellsRepairAfterTheFailoverFromRepairDuringIt) {
  Timeline timeline = clean_run();
  timeline.views[1].unavailable_ranges = 1;
  timeline.views[2].at = 5300ms;
  for (size_t index = 20; index < 30; ++index) timeline.ticks[index].repair_bytes = 1;
  const Report report({}, timeline);
  EXPECT_EQ(report.repair.repair_bytes, 10);
  EXPECT_EQ(report.settled_repair.repair_bytes, 8);
}

TEST(Report, CopiesAreFullOnlyOnceCodedBlocksAreSafe) {
  Timeline timeline = clean_run();
  timeline.ticks[31].unsafe_blocks = 1;
  EXPECT_EQ(Report({}, timeline).full_copies, 3s);
  timeline.ticks.back().unsafe_blocks = 1;
  EXPECT_FALSE(Report({}, timeline).full_copies);
}

TEST(Report, FailsOnWhatOnlyTheWorkersSaw) {
  const auto after = [](const std::function<void(Timeline&)>& spoil) {
    Timeline timeline = clean_run();
    spoil(timeline);
    return Report({}, timeline);
  };
  EXPECT_FALSE(after([](Timeline& run) { run.findings.add({Flaw::kLost}); }).verdict.kept(1));
  EXPECT_FALSE(after([](Timeline& run) { run.ticks[9].slowest = 2001ms; }).verdict.kept(4));
  EXPECT_FALSE(after([](Timeline& run) { run.ticks[9].stall = 31s; }).verdict.kept(5));
  EXPECT_FALSE(after([](Timeline& run) { --run.findings.audited_keys; }).verdict.kept(5));
  EXPECT_FALSE(after([](Timeline& run) { run.troubles = {"rank 9 hung"}; }).ok());
  EXPECT_FALSE(after([](Timeline& run) { run.views.pop_back(); }).full_copies);
}

TEST(Report, FailsIfAKeeperDisownsAConfirmedFragment) {
  Timeline timeline = clean_run();
  timeline.count_events({{"confirmed_fragment_renounced", 1}});
  EXPECT_FALSE(Report({}, timeline).verdict.kept(5));
}

TEST(Report, FailsIfBlocksEndOutsideTheOddsThoughRepairHadTime) {
  Timeline timeline = clean_run();
  timeline.ticks.back().unsafe_blocks = 1;
  EXPECT_TRUE(Report({}, timeline).verdict.kept(5));
  timeline.plan = to_json_text(Plan{.seconds = 10});
  EXPECT_FALSE(Report({}, timeline).verdict.kept(5));
}

TEST(Report, CountsOnlyTheLastWriteOfEachKeyThatAPausedRankHolds) {
  const Plan plan{.faults = {"pause:node=1@5+2"}, .seconds = 10};
  const core::ViewPtr view = Script(plan).view;
  const core::Layout* layout = &view->layout();
  const auto key_where = [&](bool paused_node_holds_it) {
    for (int number = 1000;; ++number) {
      std::string key = std::to_string(number);
      const auto& holders = view->range(layout->range_of(key)).holders;
      const auto is_paused = [&](core::Member who) { return layout->node_of(who.rank).value == 1; };
      if (std::ranges::any_of(holders, is_paused) == paused_node_holds_it) return key;
    }
  };
  History history;
  core::Version version = 0;
  const auto put = [&](const std::string& key, size_t size, Duration at) {
    const core::Call call{core::Op::kPut, key, core::Value::copy_of(std::string(size, 'x'))};
    history.end(history.begin({}, call, Time(at)), {.version = ++version}, Time(at + 1ms));
  };
  put(key_where(true), 10'000, 4s);
  put(key_where(true), 1000, 5500ms);
  put(key_where(true), 100, 6s);
  put(key_where(false), 20'000, 6s);
  put(key_where(true), 30'000, 8s);
  EXPECT_EQ(Report(history, {.plan = to_json_text(plan)}).missed_bytes, 4 + 100);
}

TEST(Latencies, QuantilesAreWithinAFewPercent) {
  Tick odd;
  Tick all;
  for (int microseconds = 1; microseconds <= 10'000; ++microseconds) {
    (microseconds % 2 == 0 ? all : odd).latencies.add(Duration(microseconds));
  }
  all.merge(odd);
  EXPECT_NEAR(all.latency(0.5).count(), 5000, 100);
  EXPECT_NEAR(all.latency(0.99).count(), 9900, 700);
}

}  // namespace
}  // namespace holdfast::harness
