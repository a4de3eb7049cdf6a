// Only a recovery lowers the floor.
#include <gtest/gtest.h>

#include "protocol/membership/view/safety.h"
#include "script.h"
#include "wire/codec.h"

namespace holdfast::sim {
namespace {

class FloorOfJob {
 public:
  explicit FloorOfJob(const Job& shape) : job(shape) { EXPECT_EQ(put("old").status, Status::kOk); }

  Outcome put(std::string_view value) { return job.finish(job.start({0}, Op::kPut, value)); }

  void leave(const Ranks& ranks, uint64_t how = 0) {
    for (const Rank rank : ranks) {
      Process& process = job.cluster.process(rank);
      process.call({.op = Op::kLeave, .argument = how}, [this, &process](const auto& outcome) {
        if (outcome && !process.dead()) job.cluster.kill(process);
      });
    }
  }

  size_t running() { return std::ranges::count_if(job.cluster.processes(), &Process::live); }

  void expect_only_reads() {
    const std::string before = job.get({0});
    for (const Op op : {Op::kPut, Op::kErase}) {
      const Instant began = job.cluster.now();
      const Outcome outcome = job.finish(job.start({0}, op, op == Op::kPut ? "refused" : ""));
      EXPECT_EQ(outcome.status, Status::kUnavailable);
      EXPECT_TRUE(is_refused_below_floor(outcome));
      EXPECT_LT(job.cluster.now() - began, 50ms);
    }
    EXPECT_EQ(job.get({0}), before);
    EXPECT_TRUE(Safety(job.view()).is_readable());
    EXPECT_FALSE(Safety(job.view()).is_usable());
  }

  void recover() {
    EXPECT_EQ(job.finish(job.start({0}, Op::kRecover, encode(Recovery{}))).status, Status::kOk);
  }

  Script job;
};

Job on_sites(uint32_t nodes, uint32_t ranks_per_node, uint32_t nodes_per_domain) {
  Job shape = Script::job(0, 0);
  shape.sites = uniform_sites(nodes, ranks_per_node, nodes_per_domain);
  return shape;
}

TEST(Floor, KeepsTheFewestLeaversHoweverCloseTogetherTheyLeave) {
  for (Span gap = 0ms; gap <= 40ms; gap += 2ms) {
    FloorOfJob test(on_sites(6, 2, 2));
    for (const Rank rank : test.job.faults.all_but({{0}})) {
      test.leave({rank});
      test.job.pass(gap);
    }
    test.job.pass(1min);
    EXPECT_EQ(test.running(), 3) << gap.count();
    EXPECT_EQ(test.put("new").status, Status::kOk);
    test.job.cluster.process({0}).call({.op = Op::kClose, .timeout = 1min}, [](const auto&) {});
    test.job.until([&] { return test.running() == 1; });
  }
}

TEST(Floor, KeepsALeaverThatIsPausedForAWhile) {
  FloorOfJob test(Script::job(3, 0));
  test.leave({{1}, {2}});
  test.job.pass(10s);
  test.job.faults.apply(FaultKind::kPause, {{2}}, 45s);
  test.job.pass(1min);
  EXPECT_EQ(test.running(), 3);
  EXPECT_EQ(test.put("new").status, Status::kOk);
}

TEST(Floor, LetsALeaverGoOnceARestartTakesItsPlace) {
  FloorOfJob test(Script::job(4, 0));
  test.leave({{3}});
  test.job.pass(5s);
  test.leave({{2}});
  test.job.pass(5s);
  ASSERT_TRUE(test.job.cluster.process({2}).live());
  test.job.cluster.restart({3});
  test.job.until([&] { return test.job.cluster.process({2}).dead(); });
  EXPECT_EQ(test.put("new").status, Status::kOk);
}

TEST(Floor, KeepsALeaverInPlaceOfOneThatFailsAtTheSameTime) {
  for (Span gap = 0ms; gap <= 20ms; gap += 1ms) {
    FloorOfJob test(Script::job(4, 0));
    test.leave({{3}}, kAfterError);
    test.job.pass(gap + 5ms);
    test.leave({{2}});
    test.job.pass(10s);
    EXPECT_TRUE(test.job.cluster.process({3}).dead());
    EXPECT_EQ(test.put("new").status, Status::kOk) << gap.count();
  }
}

TEST(Floor, RefusesWritesOnceRanksHadToGoUntilARecovery) {
  for (const uint64_t how : {kAfterError, kMustGo}) {
    for (const Ranks& going : {Ranks{{2}}, Ranks{{1}, {2}}}) {
      FloorOfJob test(Script::job(3, 0));
      test.leave({{1}});  // It waits, unless it has to go too.
      test.job.pass(1s);
      test.leave(going, how);
      test.job.pass(3s);
      ASSERT_EQ(test.running(), 3 - going.size());
      test.expect_only_reads();
      test.recover();
      EXPECT_EQ(test.put("new").status, Status::kOk);
    }
  }
}

// One that has since had to go may have missed the view that let it, and all later ones.
TEST(Floor, LetsTheLeaverThatItNeedsRecoverAloneUnlessThatHadToGo) {
  for (const bool must_go : {false, true}) {
    FloorOfJob test(Script::job(3, 0));
    test.leave({{2}});
    test.job.pass(10s);
    EXPECT_EQ(test.put("new").status, Status::kOk);
    const Ranks dead{{0}, {1}};
    test.job.faults.apply(FaultKind::kKill, dead, kForGood);
    if (must_go) test.leave({{2}}, kMustGo);
    const auto recovery = test.job.start({2}, Op::kRecover, encode(Recovery{.dead = dead}));
    EXPECT_EQ(test.job.finish(recovery).status, must_go ? Status::kCancelled : Status::kOk);
  }
}

TEST(Floor, LetsLeaversThatAwaitTheEndRecoverUnlessOneHadToGo) {
  for (const bool must_go : {false, true}) {
    Job shape = on_sites(3, 2, 1);
    shape.plan.series.directory = "/saved";
    FloorOfJob test(shape);
    test.leave({{4}, {5}});
    test.job.pass(1s);
    ASSERT_EQ(test.running(), 6);
    const Ranks dead{{0}, {1}, {2}, {3}};
    test.job.faults.apply(FaultKind::kKill, dead, kForGood);
    if (must_go) test.leave({{5}}, kMustGo);
    const auto recovery = test.job.start({4}, Op::kRecover, encode(Recovery{.dead = dead}));
    EXPECT_EQ(test.job.finish(recovery).status, must_go ? Status::kCancelled : Status::kOk);
  }
}

TEST(Floor, CountsDomainsToo) {
  FloorOfJob test(on_sites(6, 1, 4));
  test.leave({{4}, {5}});
  test.job.pass(1min);
  EXPECT_EQ(test.running(), 5);
  EXPECT_EQ(test.put("new").status, Status::kOk);
  test.leave({{4}, {5}}, kMustGo);
  test.job.pass(3s);
  ASSERT_EQ(test.running(), 4);
  test.expect_only_reads();
}

TEST(Floor, IsNotLoweredByARestartOnANodeThatTheJobHas) {
  const Job shape = on_sites(3, 1, 1);
  FloorOfJob test(shape);
  test.job.faults.apply(FaultKind::kKill, {{2}}, kForGood);
  test.job.pass(1s);
  test.job.cluster.restart({2}, {shape.sites[1]});
  test.job.pass(3s);
  test.expect_only_reads();
  test.recover();
  EXPECT_EQ(test.put("new").status, Status::kOk);
}

// Otherwise no room could ever come free.
TEST(Floor, TakesErasesIfTheRestartedRankHasNoRoomForACopy) {
  FloorOfJob test(Script::job(3, 0));
  const std::string value(10'000, 'v');
  for (int key = 0; key < 300; ++key) {
    const Call put{Op::kPut, std::to_string(key), Value::copy_of(value)};
    ASSERT_EQ(test.job.finish(test.job.start({0}, put)).status, Status::kOk);
  }
  test.leave({{2}}, kAfterError);
  test.job.pass(3s);
  test.job.cluster.restart({2});
  test.job.cluster.process({2}).memory().limit(500'000);
  test.job.pass(10s);
  EXPECT_EQ(test.put("new").status, Status::kFull);
  EXPECT_EQ(test.job.finish(test.job.start({0}, Op::kErase)).status, Status::kOk);
}

TEST(Floor, TakesAPatientWriteSoonAfterARestartHoweverSlowTheCopyIs) {
  FloorOfJob test(Script::job(3, 0));
  for (int key = 0; key < 600; ++key) {
    const Call put{Op::kPut, std::to_string(key), Value::copy_of(std::string(10'000, 'v'))};
    ASSERT_EQ(test.job.finish(test.job.start({0}, put)).status, Status::kOk);
  }
  test.leave({{2}}, kAfterError);
  test.job.pass(3s);
  Call put{.op = Op::kPut, .key = "patient", .value = Value::copy_of("v"), .retry_for = 5s};
  EXPECT_TRUE(is_refused_below_floor(test.job.finish(test.job.start({0}, put))));
  EXPECT_LT(test.job.count("write_below_floor"), 10);

  test.job.cluster.network().set_rate(500'000);
  put.retry_for = 1min;
  const auto answer = test.job.start({0}, put);
  test.job.cluster.restart({2});
  test.job.pass(2s);
  ASSERT_TRUE(answer->has_value());
  EXPECT_EQ((*answer)->status, Status::kOk);
  EXPECT_TRUE(test.job.view().has_urgent_copies());
}

}  // namespace
}  // namespace holdfast::sim
