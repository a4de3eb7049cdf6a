// Gets of coded blocks in an idle job whose links leave them little time to spare.
#include "tests/sim/coded_job.h"

namespace holdfast::sim {
namespace {

// It has two blocks, of 859 KB.
struct SlowJob : CodedScript {
  static Job shape(double bytes_per_second) {
    Job slow = job();
    slow.settings = {};
    slow.model.node_bytes_per_second = bytes_per_second;
    return slow;
  }
  explicit SlowJob(double bytes_per_second) : CodedScript(shape(bytes_per_second)) {
    for (const char* key : {kKey, "last"}) {
      const Value value = Value::copy_of(block(1, 859'000));
      const Call put{.op = Op::kPut, .key = key, .value = value, .retry_for = 30s};
      EXPECT_EQ(finish(start(primary(), put)).status, Status::kOk);
    }
    pass(15s);
  }
};

Status get_after_delay(Span delay, Span length, Span rest = 5s) {
  constexpr double kBytesPerSecond = 5e6 / 8;
  SlowJob job(kBytesPerSecond);
  const Rank reader = job.client();
  // It grows step by step, so that nobody is suspended.
  for (int step = 1; step <= 6; ++step) {
    job.faults.obstruct(job.faults.all_but({reader}), {reader}, delay / 6, kForGood);
    for (const Instant end = job.cluster.now() + length / 6; job.cluster.now() < end;
         job.pass(10ms)) {
      job.get(reader);
    }
  }
  job.faults.heal();
  job.cluster.network().set_rate(kBytesPerSecond);
  job.pass(rest);
  return job.finish(job.start(reader, {Op::kGet, "last"})).status;
}

TEST(SlowGets, ALargeGetWorksFiveSecondsAfterADelayHasEnded) {
  for (const Span delay : {180ms, 360ms, 600ms}) {
    for (const Span length : {6s, 12s}) {
      EXPECT_EQ(get_after_delay(delay, length), Status::kOk)
          << seconds_of(delay) << " s for " << seconds_of(length);
    }
  }
}

TEST(SlowGets, ALargeGetWorksTwoSecondsAfterADelayHasEnded) {
  for (const Span delay : {180ms, 360ms, 600ms}) {
    EXPECT_EQ(get_after_delay(delay, 12s, 2s), Status::kOk) << seconds_of(delay);
  }
}

TEST(SlowGets, ALargeGetWorksTwoSecondsAfterAnyDelay) {
  for (Span delay = 720ms; delay >= 120ms; delay -= 6ms) {
    if (get_after_delay(delay, 12s, 2s) != Status::kOk)
      GTEST_SKIP() << "Expected to fail: bug 3061.";
  }
  FAIL() << "If bug 3061 is fixed, expect every get to work.";
}

TEST(SlowGets, TheFirstGetOfABlockWorksOnASlowLink) {
  SlowJob job(5e6 / 8);
  EXPECT_EQ(job.finish(job.start(job.client(), Op::kGet)).status, Status::kOk);
}

TEST(SlowGets, TheThirdGetOfABlockWorksAsTheFirstTwoDo) {
  SlowJob job(8e6 / 8);
  for (int get = 0; get < 3; ++get) {
    EXPECT_EQ(job.finish(job.start(job.client(), Op::kGet)).status, Status::kOk) << get;
    job.pass(5s);
  }
}

}  // namespace
}  // namespace holdfast::sim
