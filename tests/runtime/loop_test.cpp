#include "runtime/loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <future>

#include "flow/deadlines.h"

namespace holdfast::core {
namespace {

// Ends no call, and throws on an erase.
class FaultyMachine : public Machine {
 public:
  void set_time(Time /*now*/) override {}
  void submit(CallId /*id*/, Call&& call, Duration /*waited*/) override {
    if (call.op == Op::kErase) throw std::bad_alloc();
  }
  Time flush() override { return kNever; }
  void stop(std::string_view reason) override { failure = reason; }

  std::string failure;
};

TEST(Loop, CallersLeaveEvenIfTheMachineForgetsTheirCalls) {
  Reactor reactor;
  FaultyMachine machine;
  Loop loop(reactor, machine);
  const auto call = [&](Op op) {
    Call one{.op = op};
    Outcome outcome;
    loop.run({&one, 1}, {&outcome, 1});
    return outcome.status;
  };
  auto read = std::async(std::launch::async, call, Op::kGet);
  EXPECT_EQ(call(Op::kPut), Status::kUnknown);
  EXPECT_EQ(read.get(), Status::kUnavailable);

  EXPECT_EQ(call(Op::kErase), Status::kUnknown);
  EXPECT_EQ(call(Op::kGet), Status::kClosed);
  loop.shutdown();
  EXPECT_EQ(machine.failure, std::bad_alloc().what());
}

// Ends each call at once, but takes 300 ms over every turn that has any.
class SlowMachine : public FaultyMachine {
 public:
  void submit(CallId id, Call&& /*call*/, Duration waited) override {
    waits.push_back(waited);
    calls.complete(id, {});
  }
  Time flush() override {
    if (std::exchange(flushed_, waits.size()) < waits.size()) std::this_thread::sleep_for(300ms);
    return kNever;
  }

  std::vector<Duration> waits;

 private:
  size_t flushed_ = 0;
};

TEST(Loop, ASlowSubmitCountsItsTimeAgainstItsCallsAndRefusesTheRest) {
  Reactor reactor;
  SlowMachine machine;
  Loop loop(reactor, machine);
  std::vector<Call> calls(10'000, {.op = Op::kPut});
  std::vector<Outcome> outcomes(calls.size(), {.status = Status::kInvalid});
  loop.run(calls, outcomes);

  const size_t started = machine.waits.size();
  EXPECT_GE(started, 512);
  EXPECT_LE(started, 512 * (kLongestSubmit / 300ms + 1));
  for (size_t index = 0; index < calls.size(); ++index) {
    ASSERT_EQ(outcomes[index].status, index < started ? Status::kOk : Status::kUnavailable);
  }
  EXPECT_GE(machine.waits.back(), (started / 512 - 1) * 300ms);
}

// Is always behind its timers, and has a socket that is never empty.
class SwampedMachine : public FaultyMachine, public Watcher {
 public:
  explicit SwampedMachine(Reactor& reactor) { EXPECT_TRUE(reactor.watch(socket_, *this)); }

  void on_events(uint32_t /*events*/) override {
    ++reads_;
    eventfd_write(socket_.get(), 1);
  }
  size_t on_work() override { return 0; }
  Time flush() override {
    most_reads = std::max(most_reads, std::exchange(reads_, 0));
    ++flushes;
    return read_clock() - 1s;
  }

  int most_reads = 0;  // Between two flushes, which is where calls expire.
  int flushes = 0;

 private:
  Descriptor socket_{[] { return eventfd(0, EFD_CLOEXEC); }};
  int reads_ = 0;
};

TEST(Loop, ARankThatIsBehindReadsItsSocketsOnceMoreAndThenRunsItsTimers) {
  Reactor reactor;
  SwampedMachine machine(reactor);
  Loop loop(reactor, machine);
  for (bool enough = false; !enough;) loop.locked([&] { enough = machine.flushes > 100; });
  loop.shutdown();
  EXPECT_EQ(machine.most_reads, 2);
}

}  // namespace
}  // namespace holdfast::core
