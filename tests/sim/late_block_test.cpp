// What one late or lost block may cost the calls that come after it.
#include <gtest/gtest.h>

#include <map>

#include "tests/sim/script.h"

namespace holdfast::sim {
namespace {

Job fast_job() {
  Job job = Script::job(9, 4);
  job.model.node_bytes_per_second = 10e9 / 8;
  return job;
}

double seconds_until_put(Script& job, const std::string& block) {
  const Instant began = job.cluster.now();
  while (job.put(block).status != Status::kOk && job.cluster.now() - began < 20min) job.pass(10ms);
  return std::chrono::duration<double>(job.cluster.now() - began).count();
}

// Each lets one put run out of time, and is over 2 s later.
const std::map<std::string, std::function<void(Script&)>> kMishaps{
    {"the origin pauses",
     [](Script& job) { job.faults.apply(FaultKind::kPause, {job.client()}, 2s); }},
    {"the origin is cut off",
     [](Script& job) { job.faults.apply(FaultKind::kPartition, {job.client()}, 2s); }},
    {"the others pause",
     [](Script& job) {
       job.faults.apply(FaultKind::kPause, job.faults.all_but({job.client()}), 2s);
     }},
};

void lose_a_put(Script& job, const std::string& mishap, const std::string& value) {
  ASSERT_EQ(job.put(value).status, Status::kOk);
  job.pass(10s);
  const Script::Pending put = job.start(job.client(), Op::kPut, value);
  job.pass(50us);
  kMishaps.at(mishap)(job);
  job.finish(put);
}

TEST(LateBlock, ASmallOneDoesNotShutOutLargerOnes) {
  for (const auto& [mishap, apply] : kMishaps) {
    for (const size_t mebibytes : {1, 8}) {
      Script job(fast_job());
      lose_a_put(job, mishap, std::string(40'000, 's'));
      job.pass(3s);
      ASSERT_EQ(job.put("small").status, Status::kOk);
      EXPECT_LT(seconds_until_put(job, std::string(mebibytes << 20, 'l')), 25)
          << mishap << ", " << mebibytes << " MiB";
      job.check();
    }
  }
}

TEST(LateBlock, ItIsForgottenAfterAQuietMinute) {
  const std::string block(size_t{1} << 20, 'b');
  for (const auto& [mishap, apply] : kMishaps) {
    Script job(fast_job());
    lose_a_put(job, mishap, block);
    job.pass(60s);
    const Instant began = job.cluster.now();
    int failed = 0;
    for (int index = 0; index < 10; ++index) failed += job.put(block).status != Status::kOk;
    EXPECT_EQ(failed, 0) << mishap;
    EXPECT_LT(std::chrono::duration<double>(job.cluster.now() - began).count(), 1) << mishap;
  }
}

TEST(LateBlock, PutsAreServedAtOnceAfterTheNetworkHasStoodStill) {
  const std::string block(size_t{4} << 20, 'b');
  for (const Span stall : {1000ms, 1350ms, 2000ms}) {
    Script job(fast_job());
    ASSERT_EQ(job.put(block).status, Status::kOk);
    const Script::Pending caught = job.start(job.client(), Op::kPut, block);
    job.pass(1ms);
    const Ranks all = job.faults.all_but({});
    job.faults.apply(FaultKind::kPause, all, stall);
    job.pass(stall);
    job.finish(caught);
    for (int index = 0; index < 3; ++index) {
      const Instant began = job.cluster.now();
      EXPECT_EQ(job.put(block).status, Status::kOk) << stall.count();
      EXPECT_LT(job.cluster.now() - began, 50ms) << stall.count();
    }
  }
}

TEST(LateBlock, AWriteWhoseValueHasNotLeftIsUnavailableEvenIfNobodyAnswers) {
  Script job(fast_job());
  ASSERT_EQ(job.put("before").status, Status::kOk);
  const Script::Pending put = job.start(job.client(), Op::kPut, std::string(8 << 20, 'b'));
  job.pass(1ms);
  job.faults.apply(FaultKind::kPause, job.faults.all_but({job.client()}), 3s);
  EXPECT_EQ(job.finish(put).status, Status::kUnavailable);
  job.pass(10s);
  EXPECT_FALSE(job.cluster.process(job.client()).peer().has_open_writes());
  EXPECT_EQ(job.get(job.client()), "before");
}

TEST(LateBlock, AWriteThatOnlyItsPrimaryHasIsUnavailableThoughNoFollowerAnswers) {
  Script job(fast_job());
  ASSERT_EQ(job.put("before").status, Status::kOk);
  const Script::Pending put = job.start(job.client(), Op::kPut, std::string(1 << 20, 'b'));
  job.faults.apply(FaultKind::kPause, job.faults.all_but({job.client(), job.primary()}), 3s);
  EXPECT_EQ(job.finish(put).status, Status::kUnavailable);
  job.pass(10s);
  EXPECT_FALSE(job.cluster.process(job.client()).peer().has_open_writes());
  EXPECT_EQ(job.get(job.client()), "before");
}

// A follower may pull a value before it has the view that the value was staged in.
TEST(LateBlock, AFollowerThatIsAViewBehindStillPassesItOn) {
  const std::string block(size_t{8} << 20, 'b');
  for (size_t lagging = 1; lagging < 3; ++lagging) {
    for (const Span lag : {0ms, 1ms, 5ms, 20ms}) {
      Script job(fast_job());
      job.faults.obstruct(job.faults.all_but({job.holder(lagging), job.primary()}),
                          {job.holder(lagging)}, lag + 1us, 1s);
      job.faults.apply(FaultKind::kKill, {job.holder(3)}, kForGood);
      const Instant began = job.cluster.now();
      EXPECT_EQ(job.put(block).status, Status::kOk);
      EXPECT_LT(std::chrono::duration<double>(job.cluster.now() - began).count(), 0.4)
          << lagging << " " << lag.count();
    }
  }
}

}  // namespace
}  // namespace holdfast::sim
