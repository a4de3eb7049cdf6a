#include "node/runtime/loop.h"

#include <gtest/gtest.h>
#include <sys/eventfd.h>

#include <future>
#include <map>

#include "protocol/flow/deadlines.h"
#include "protocol/peer/peer.h"

namespace holdfast::core {
namespace {

// Ends no call, and throws on an erase.
class FaultyMachine : public Machine {
 public:
  void set_time(Time /*now*/) override {}
  void submit(CallId id, Call&& call, Duration /*waited*/) override {
    if (refuses) calls.complete(id, {Status::kUnavailable});
    if (call.op == Op::kErase) throw std::bad_alloc();
  }
  void cancel(CallId id) override { calls.complete(id, {Status::kCancelled}); }
  [[nodiscard]] uint64_t room() const override { return room_bytes; }
  [[nodiscard]] Intake intake() const override { return taken; }
  Time flush() override { return kNever; }
  void stop(std::string_view reason) override { failure = reason; }

  bool refuses = false;
  Intake taken;
  uint64_t room_bytes = 1 << 20;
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

// Ends a call after many steps, each of which is due at once. Nothing else wakes the loop.
class SteppingMachine : public FaultyMachine {
 public:
  void set_time(Time now) override { now_ = now; }
  void submit(CallId id, Call&& /*call*/, Duration /*waited*/) override {
    call_ = id;
    steps_left_ = 20;
  }
  Time flush() override {
    if (steps_left_ > 0 && --steps_left_ == 0) calls.complete(call_, {});
    return steps_left_ > 0 ? now_ : kNever;
  }

 private:
  Time now_;
  CallId call_{};
  int steps_left_ = 0;
};

TEST(Loop, ACallerThatRunsTheLoopDoesNotSleepThroughWorkThatIsDue) {
  Reactor reactor;
  SteppingMachine machine;
  Loop loop(reactor, machine);
  for (int calls = 0; calls < 5; ++calls) {
    Call one;
    Outcome outcome;
    loop.run({&one, 1}, {&outcome, 1});
    EXPECT_EQ(outcome.status, Status::kOk);
  }
  loop.shutdown();
}

// Ends a settle with its ticket as the version.
class SettlingMachine : public FaultyMachine {
 public:
  void submit(CallId id, Call&& call, Duration /*waited*/) override {
    if (call.op == Op::kSettle) return calls.complete(id, {.version = call.argument});
    writes.push_back(id);
  }

  std::vector<CallId> writes;
};

TEST(Loop, AWriteThatItsCallerGaveUpIsSettledByItsLateOutcome) {
  Reactor reactor;
  SettlingMachine machine;
  Loop loop(reactor, machine);
  std::vector<Call> puts(3, {.op = Op::kPut});
  std::vector<Outcome> unknown(puts.size());
  loop.run(puts, unknown);
  const auto settle = [&](uint64_t ticket) {
    Call one{.op = Op::kSettle, .argument = ticket};
    Outcome outcome;
    loop.run({&one, 1}, {&outcome, 1});
    return std::pair(outcome.status, outcome.version);
  };
  EXPECT_EQ(settle(unknown[0].ticket).first, Status::kUnknown);

  loop.locked([&] {
    machine.calls.complete(machine.writes[0], {.version = 7});
    machine.calls.complete(machine.writes[1], {Status::kUnavailable});
    machine.calls.complete(machine.writes[2], {.status = Status::kUnknown, .ticket = 42});
  });
  EXPECT_EQ(settle(unknown[0].ticket), std::pair(Status::kOk, Version{7}));
  EXPECT_EQ(settle(unknown[1].ticket).first, Status::kCancelled);
  EXPECT_EQ(settle(unknown[2].ticket), std::pair(Status::kOk, Version{42}));
  EXPECT_EQ(settle(unknown[0].ticket + 1000).first, Status::kInvalid);
  EXPECT_EQ(machine.calls.charged(PendingCalls::kSmall), 0);
}

Outcome call_alone(Loop& loop, Op op, uint64_t ticket = 0) {
  Call one{.op = op, .argument = ticket};
  one.is_alone = true;
  Outcome outcome;
  loop.run({&one, 1}, {&outcome, 1});
  return outcome;
}

// A holder that sleeps stands for one that waits for a processor.
TEST(Loop, SingleCallsEndInTimeBehindAHolderOfTheLockThatDoesNotRun) {
  Reactor reactor;
  SettlingMachine machine;
  Loop loop(reactor, machine);
  const auto call = [&](Op op, uint64_t ticket = 0) { return call_alone(loop, op, ticket); };
  const auto start = [&](Op op) { return std::async(std::launch::async, call, op, 0); };
  std::vector<std::future<Outcome>> inside;  // A leader, and its followers.
  for (const Op op : {Op::kPut, Op::kPut, Op::kGet}) {
    inside.push_back(start(op));
    for (size_t begun = 0; begun < inside.size();)
      loop.locked([&] { begun = machine.writes.size(); });
  }
  std::future<Outcome> outside;
  loop.locked([&] {
    outside = start(Op::kPut);
    for (const auto& each : inside) ASSERT_EQ(each.wait_for(10s), std::future_status::ready);
    ASSERT_EQ(outside.wait_for(10s), std::future_status::ready);
    machine.calls.complete(machine.writes[0], {.version = 7});
  });
  EXPECT_EQ(outside.get().status, Status::kUnavailable);
  EXPECT_EQ(inside[2].get().status, Status::kUnavailable);
  const Outcome first = inside[0].get();
  const Outcome second = inside[1].get();
  EXPECT_EQ(first.status, Status::kUnknown);
  EXPECT_EQ(call(Op::kSettle, first.ticket).version, Version{7});
  EXPECT_EQ(call(Op::kSettle, second.ticket).status, Status::kUnknown);
  loop.locked([&] { machine.calls.complete(machine.writes[1], {Status::kUnavailable}); });
  EXPECT_EQ(call(Op::kSettle, second.ticket).status, Status::kCancelled);
  EXPECT_EQ(machine.writes.size(), 3);
}

// The holder has polled, and so taken the alarm's only event, but has yet to set the next.
TEST(Loop, ALeaderThatMissedItsAlarmLeavesAndItsWriteIsSettledThoughGivenUpAgain) {
  Reactor reactor;
  SettlingMachine machine;
  Loop loop(reactor, machine);
  auto put = std::async(std::launch::async, [&] { return call_alone(loop, Op::kPut); });
  for (bool has_begun = false; !has_begun;)
    loop.locked([&] { has_begun = !machine.writes.empty(); });
  std::this_thread::sleep_for(100ms);
  loop.locked([&] {
    reactor.postpone(reactor.tick() + 6s);
    ASSERT_EQ(put.wait_for(5s), std::future_status::ready);
    machine.calls.give_up_overdue(kNever);
    machine.calls.complete(machine.writes[0], {.version = 7});
  });
  EXPECT_EQ(call_alone(loop, Op::kSettle, put.get().ticket).version, Version{7});
}

TEST(Loop, ACallThatIsMovedFromIsRefundedWhatItWasCharged) {
  Reactor reactor;
  FaultyMachine machine;
  machine.refuses = true;
  Loop loop(reactor, machine);
  for (const size_t size : {size_t{100}, kLargeValueBytes}) {
    Call put{Op::kPut, std::string(100, 'k'), Value::copy_of(std::string(size, 'v'))};
    Outcome outcome;
    loop.run({&put, 1}, {&outcome, 1});
    EXPECT_EQ(machine.calls.charged(PendingCalls::kSmall), 0) << size;
    EXPECT_EQ(machine.calls.charged(PendingCalls::kLarge), 0) << size;
  }
  loop.shutdown();
}

// Its first step after a put finds no memory, until there is some again.
class StarvedMachine : public FaultyMachine {
 public:
  void submit(CallId id, Call&& call, Duration /*waited*/) override {
    if (call.op == Op::kGet) calls.complete(id, {});
    has_put_ = has_put_ || call.op == Op::kPut;
  }
  Time flush() override {
    if (has_put_ && std::this_thread::get_id() != caller_) {
      while (!has_memory) {
        if (!ReserveAccess::make_room()) throw std::bad_alloc();
        is_waiting = reserve::is_exhausted();
      }
    }
    return read_clock() + 10ms;
  }

  std::atomic<bool> has_memory = false;
  std::atomic<bool> is_waiting = false;

 private:
  std::thread::id caller_ = std::this_thread::get_id();
  bool has_put_ = false;
};

TEST(Loop, AMachineWithoutMemoryStandsStillWhileItsCallersGetErrors) {
  Reactor reactor;
  StarvedMachine machine;
  Loop loop(reactor, machine);
  std::optional<Status> queued;
  const auto charge = [](size_t) { return size_t{1}; };
  const auto copy = [](size_t) { return Call{.op = Op::kPut}; };
  loop.start({1, charge, copy, CallSource::Pace::kAsRoomAllows},
             [&](size_t, Outcome&& outcome) { queued = outcome.status; });
  while (!machine.is_waiting) std::this_thread::sleep_for(1ms);
  const auto get = [&] {
    Call one;
    Outcome outcome;
    loop.run({&one, 1}, {&outcome, 1});
    return outcome.status;
  };
  EXPECT_EQ(get(), Status::kUnavailable);
  EXPECT_TRUE(loop.drive([&] { return queued.has_value(); }, 10s));
  EXPECT_EQ(queued, Status::kUnknown);

  machine.has_memory = true;
  EXPECT_EQ(get(), Status::kOk);
  loop.shutdown();
  EXPECT_EQ(machine.failure, "");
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
  EXPECT_LE(started, 512 * (kCallDeadline / 300ms + 1));
  for (size_t index = 0; index < calls.size(); ++index) {
    ASSERT_EQ(outcomes[index].status, index < started ? Status::kOk : Status::kUnavailable);
  }
  EXPECT_GE(machine.waits.back(), (started / 512 - 1) * 300ms);
}

// A real rank whose job never answers. Starting or ending calls costs it 300 ms a turn.
class SlowRank final : public Machine, private Host {
 public:
  void set_time(Time now) override { peer_.set_time(now); }
  void submit(CallId id, Call&& call, Duration waited) override {
    has_started_ = true;
    peer_.submit(id, std::move(call), waited);
  }
  void cancel(CallId id) override { peer_.cancel(id); }
  [[nodiscard]] uint64_t room() const override { return kMaxValueBytes; }
  Time flush() override {
    const Time turn_ends = read_clock() + 300ms;
    const Time due = peer_.flush();
    if (std::exchange(has_started_, false) || !ended_.empty()) {
      std::this_thread::sleep_for(turn_ends - read_clock());
    }
    for (auto& [id, outcome] : std::exchange(ended_, {})) calls.complete(id, std::move(outcome));
    return due;
  }
  void stop(std::string_view /*failure*/) override {}

 private:
  void send(Member /*to*/, const Address& /*address*/, Envelope&& /*envelope*/) override {}
  void complete(CallId id, Outcome&& outcome) override {
    ended_.emplace_back(id, std::move(outcome));
  }
  void log(std::string_view /*line*/) override {}
  Outcome snapshot(RangeId /*range*/, std::string_view /*description*/) override { return {}; }

  bool has_started_ = false;
  std::vector<std::pair<CallId, Outcome>> ended_;
  Peer peer_{{},
             View::launch(std::make_shared<Layout>(uniform_sites(16, 1, 1), 4),
                          std::vector<Address>(16), {2}),
             {},
             *this,
             read_clock(),
             /*seed=*/1};
};

TEST(Loop, ASlowSubmitAsAWholeEndsWithinThePromisedBound) {
  // The first submit ends just before its calls are due, and the second is cut short.
  for (const size_t count : {2560, 10'000}) {
    Reactor reactor;
    SlowRank machine;
    Loop loop(reactor, machine);
    std::vector<Call> calls;
    while (calls.size() < count) calls.push_back({Op::kPut, std::to_string(calls.size())});
    std::vector<Outcome> outcomes(count, {.status = Status::kInvalid});
    const Time began = read_clock();
    loop.run(calls, outcomes);

    EXPECT_LT(read_clock() - began, kPromisedBound) << count;
    for (const Outcome& outcome : outcomes) {
      // The rank itself must have ended each write: one that the loop gives up has no ticket.
      ASSERT_TRUE(outcome.status == Status::kUnavailable ||
                  (outcome.status == Status::kUnknown && outcome.ticket != 0))
          << count;
    }
  }
}

// A loop whose machine has room for 1 MiB in each account, and ends a call only when told to.
class Room : public testing::Test {
 protected:
  // Returns how many were copied.
  size_t start(size_t count, size_t charge,
               CallSource::Pace pace = CallSource::Pace::kAsRoomAllows) {
    size_t copied = 0;
    const auto charge_of = [&](size_t) { return charge; };
    const auto copy = [&](size_t) {
      ++copied;
      ++all_copied;
      return Call{.op = charge > 0 ? Op::kPut : Op::kWait};
    };
    CallSource source{count, charge_of, copy, pace, {}, this, patience};
    source.retry_for = retry_for;
    const auto recall = [&](size_t, CallSource::FindEarlier) { return are_repeats; };
    source.recall.emplace(recall);
    loop.start(source, [&](size_t, Outcome&& outcome) { ++ended[outcome.status]; });
    return copied;
  }
  void end_all() {
    loop.locked([&] { machine.calls.give_up(nullptr, Status::kOk); });
    reactor.wake();
  }

  Duration patience = kCallDeadline;
  Duration retry_for{};
  bool are_repeats = false;
  std::map<Status, size_t> ended;
  std::atomic<size_t> all_copied = 0;
  Reactor reactor;
  FaultyMachine machine;
  Loop loop{reactor, machine};
};

TEST_F(Room, ALargeValueIsNotCopiedWhileTheRankWouldTurnItAway) {
  patience = 10ms;
  loop.locked([&] { machine.taken = {.longest_wait = -1s}; });
  EXPECT_EQ(start(3, kLargeValueBytes), 0);
  EXPECT_EQ(ended[Status::kUnavailable], 3);
  EXPECT_EQ(start(3, 100), 3);
  end_all();
}

TEST_F(Room, ABlockIsNotCopiedBeforeItsNodesTurn) {
  patience = 10ms;
  loop.locked([&] { machine.taken = {.turns_blocks_away = true, .has_waiting_block = true}; });
  EXPECT_EQ(start(2, 256 << 10), 0);
  EXPECT_EQ(ended[Status::kUnavailable], 2);
  EXPECT_EQ(start(1, kMostLoggedBytes), 1);
  retry_for = 30s;
  EXPECT_EQ(start(1, 256 << 10), 1);
  end_all();
}

TEST_F(Room, TheRepeatOfABlockDoesNotWaitForRoomWithinABound) {
  patience = 10ms;
  EXPECT_EQ(start(8, 256 << 10), 4);
  are_repeats = true;
  EXPECT_EQ(start(8, 256 << 10), 4);
  end_all();
}

TEST_F(Room, ALongQueueMakesSmallCallsWaitAndThenLeavesThemToTheRank) {
  patience = 10ms;
  loop.locked([&] { machine.taken = {.takes_small = false}; });
  const Time began = read_clock();
  EXPECT_EQ(start(3, 100), 3);
  EXPECT_GE(read_clock() - began, patience);
  end_all();
}

TEST_F(Room, AQueueBehindAnOutageDoesNotHoldUpASubmitWithRetryFor) {
  patience = retry_for = 30s;
  loop.locked([&] { machine.taken = {.takes_small = false, .is_unanswered = true}; });
  const Time began = read_clock();
  EXPECT_EQ(start(3, 100), 3);
  EXPECT_LT(read_clock() - began, patience);
  end_all();
}

TEST_F(Room, CallsThatFindNoneAreNotCopiedAndEndUnavailable) {
  EXPECT_EQ(start(100, 256 << 10), 4);
  EXPECT_EQ(ended[Status::kUnavailable], 96);
}

TEST_F(Room, ACallerWithoutPatienceTakesOnlyWhatThereIs) {
  patience = {};
  auto ending = std::async(std::launch::async, [&] {
    while (all_copied < 4) std::this_thread::yield();
    std::this_thread::sleep_for(kCallDeadline / 2);
    end_all();
  });
  EXPECT_EQ(start(100, 256 << 10), 4);
  ending.get();
}

TEST_F(Room, OneLargeValueThatWasRefusedDoesNotEndTheOthers) {
  loop.locked([&] { machine.refuses = true; });
  EXPECT_EQ(start(10, 64 << 10), 10);
  EXPECT_EQ(ended[Status::kUnavailable], 10);
}

TEST_F(Room, TheLargestValueFitsAndHoldsUpNeitherSmallCallsNorWaits) {
  EXPECT_EQ(start(1, kMaxValueBytes), 1);
  EXPECT_EQ(start(1024, 1024), 1024);
  EXPECT_EQ(start(10'000, 0), 10'000);
  loop.cancel_waits(&machine);
  EXPECT_TRUE(ended.empty());
  loop.cancel_waits(this);
  EXPECT_EQ(ended, (std::map<Status, size_t>{{Status::kCancelled, 10'000}}));
}

TEST_F(Room, CallersWaitForItAndEachGetsItsTurn) {
  std::atomic<bool> done = false;
  auto flood = std::async(std::launch::async, [&] {
    while (!done) start(1000, 1 << 20);
  });
  while (all_copied == 0) std::this_thread::yield();
  auto other = std::async(std::launch::async, [&] { return start(3, kMaxValueBytes); });
  while (other.wait_for(1ms) != std::future_status::ready) end_all();
  done = true;
  while (flood.wait_for(0s) != std::future_status::ready) end_all();
  EXPECT_EQ(other.get(), 3);
}

TEST_F(Room, ABlockingBatchCopiesOnlyEnoughToKeepTheJobBusy) {
  loop.locked([&] { machine.room_bytes = uint64_t{1} << 40; });
  EXPECT_EQ(start(1000, 8 << 20), 1000);
  EXPECT_EQ(start(1000, 8 << 20, CallSource::Pace::kAsNeeded), 8);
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
