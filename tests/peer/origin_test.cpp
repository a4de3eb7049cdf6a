#include "protocol/peer/origin.h"

#include <gtest/gtest.h>

#include <set>

#include "protocol/replication/rank_transfer_host.h"

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

// Rank 0's calls, in a job whose other ranks answer only when the test does.
class Unanswered : public testing::Test, private Host, private RouterHost {
 protected:
  size_t hedges = 0;  // They are kept apart from the repeats.

  // On keys whose primary is another rank.
  void start(Op op, size_t count, Duration waited = {}) {
    while (count > 0) {
      std::string key = std::to_string(++last_call_);
      if (context_.view->primary(context_.layout().range_of(key)) == context_.self) continue;
      origin_.submit(last_call_, {op, std::move(key)}, context_.now - waited);
      --count;
    }
  }

  void submit(Call call) { origin_.submit(++last_call_, std::move(call), context_.now); }
  std::string remote_key(std::string key = "own") {
    for (;; key += 'x') {
      if (context_.view->primary(context_.layout().range_of(key)) != context_.self) return key;
    }
  }
  void take_down(const std::string& key) {
    const auto holders = context_.view->range(context_.layout().range_of(key)).holders;
    context_.view = View::advance(context_.view, {.silent = {holders.begin(), holders.end()}});
  }
  // Answers all that is sent, a round trip later.
  void serve_for(Duration span, Duration round_trip) {
    for (Duration passed{}; passed < span; passed += round_trip) {
      const std::vector<Request> requests = take_sent();
      pass(round_trip);
      answer(requests);
    }
  }

  // Takes the origin past slow start, so that it sends `count` calls at once.
  void warm_up(size_t count) {
    start(Op::kGet, count);
    origin_.tick();
    while (!sent_.empty()) answer(take_sent());
    ends_.clear();
  }

  // Ticks only when the origin asks for it.
  void pass(Duration span) {
    const Time end = context_.now + span;
    for (Time due = origin_.tick(); due <= end; due = origin_.tick()) context_.now = due;
    context_.now = end;
  }

  void answer(const std::vector<Request>& requests) {
    for (const Request& request : requests) origin_.on({request.path});
    origin_.tick();
  }

  void suspend(Rank rank) {
    context_.view = View::advance(context_.view, {.silent = {context_.view->member(rank)}});
    origin_.on_view({.down = {rank}});
    origin_.tick();
  }

  // One tick, however much is due by then.
  void jump(Duration span) {
    context_.now += span;
    origin_.tick();
  }
  void cancel_all() {
    for (CallId id = 1; id <= last_call_; ++id) origin_.cancel(id);
  }
  void refuse(const Request& request) { origin_.on({request.path, Verdict::kRefused}); }
  void reply(Reply reply) {
    origin_.on(std::move(reply));
    origin_.tick();
  }
  void run_late(Duration late) { context_.lateness.note(late, context_.now); }
  void hear_slow_answer(Duration took) { context_.congestion.note(took, context_.now); }
  void hear_packets(uint32_t count) { context_.congestion.note_arrival(count, context_.now); }
  [[nodiscard]] Intake intake() const { return origin_.intake(); }
  [[nodiscard]] CallId last_call() const { return last_call_; }
  std::vector<Request> take_sent() { return std::exchange(sent_, {}); }
  [[nodiscard]] size_t ended(Status status) const { return std::ranges::count(ends_, status); }

  uint64_t last_ticket = 0;
  Epoch last_epoch;

 private:
  void send(Member /*to*/, const Address& /*address*/, Envelope&& envelope) override {
    const auto* request = std::get_if<Request>(&envelope.message);
    if (request != nullptr && request->hedge != Hedge::kNone) {
      ++hedges;
      return;
    }
    const auto* transfer = std::get_if<TransferMessage>(&envelope.message);
    sent_.push_back(transfer != nullptr ? std::get<Request>(std::get<Offer>(*transfer).carrier)
                                        : std::get<Request>(envelope.message));
  }
  void complete(CallId /*call*/, Outcome&& outcome) override {
    ends_.push_back(outcome.status);
    last_ticket = outcome.ticket;
    last_epoch = outcome.epoch;
  }
  void log(std::string_view /*line*/) override {}
  Outcome snapshot(RangeId /*range*/, std::string_view /*description*/) override { return {}; }
  [[nodiscard]] Time now() const override { return context_.now; }
  [[nodiscard]] bool is_up(Rank rank) const override { return context_.view->is_up(rank); }
  void send_routing(Rank /*to*/, RoutingMessage /*message*/) override {}

  std::vector<Request> sent_;
  std::vector<Status> ends_;
  CallId last_call_ = 0;
  Context context_{{},
                   {},
                   *this,
                   View::launch(std::make_shared<Layout>(uniform_sites(16, 1, 1), 4),
                                std::vector<Address>(16), {2})};
  Router router_{context_.layout(), {}, 384, *this};
  RankTransferHost transfer_host_{context_};
  BlockSender blocks_{transfer_host_};
  Origin origin_{context_, router_, blocks_, /*seed=*/1};
};

TEST_F(Unanswered, AFloodIntoSilenceIsMostlyNeverSentAndEndsOnTime) {
  start(Op::kPut, 100'000);
  pass(kCallDeadline);
  EXPECT_EQ(ended(Status::kUnknown) + ended(Status::kUnavailable), 100'000);
  EXPECT_LT(ended(Status::kUnknown), 1000);
  EXPECT_LT(take_sent().size(), 1000);

  // Only settles are left, at a trickle.
  pass(10s);
  EXPECT_LE(take_sent().size(), 100);
}

TEST_F(Unanswered, ACrowdOfCallsEndsWithHalfThePromisedTimeLeftToHandThemOver) {
  start(Op::kGet, 100'000);
  pass(kPromisedBound / 2);
  EXPECT_EQ(ended(Status::kUnavailable), 100'000);
}

TEST_F(Unanswered, ABurstAfterIdlenessBeginsWithAFewCallsAndGrowsWithEachPromptAnswer) {
  warm_up(300);
  pass(20s);
  start(Op::kGet, 300);
  pass(1ms);
  const std::vector<Request> first = take_sent();
  EXPECT_LE(first.size(), 16);
  answer(first);
  EXPECT_GE(take_sent().size(), 6 * first.size());
}

TEST_F(Unanswered, ARepeatedCallPassesAWindowThatOverdueCallsHaveClosed) {
  start(Op::kPut, 3000);
  submit({Op::kPut, remote_key()});
  const auto was_sent = [&] {
    return std::ranges::count(take_sent(), remote_key(), &Request::key) > 0;
  };
  pass(kCallDeadline);
  ASSERT_FALSE(was_sent());
  start(Op::kPut, 300);
  pass(1ms);
  submit({Op::kPut, remote_key()});
  pass(1ms);
  EXPECT_TRUE(was_sent());
}

// After the first, it is the turn of the puts. Their ranges hold nothing back, but the gets have
// taken all the room, and keep it as answers are slow.
TEST_F(Unanswered, SoDoesTheNextRepeatedCall) {
  submit({Op::kGet, remote_key("a")});
  submit({Op::kGet, remote_key("b")});
  pass(kCallDeadline);
  warm_up(1);
  hear_slow_answer(1s);
  hear_slow_answer(1s);
  start(Op::kGet, 300);
  start(Op::kPut, 300);
  submit({Op::kGet, remote_key("a")});
  submit({Op::kGet, remote_key("b")});
  pass(kCallDeadline / 4 - 1ms);
  ASSERT_EQ(std::ranges::count(take_sent(), remote_key("b"), &Request::key), 0);
  pass(2ms);
  EXPECT_EQ(std::ranges::count(take_sent(), remote_key("b"), &Request::key), 1);
}

TEST_F(Unanswered, AWaitForAProcessorDoesNotHideThatACallIsRepeated) {
  submit({Op::kGet, remote_key()});
  pass(kCallDeadline + 500ms);
  take_sent();
  run_late(500ms);
  submit({Op::kGet, remote_key()});
  EXPECT_EQ(take_sent().at(0).age, 2 * kCallDeadline);  // Its first try, and for going ahead.
}

TEST_F(Unanswered, ARepeatedCallKeepsItsAgeBesideOtherThreadsCallsOnItsKey) {
  const Call own{.op = Op::kGet, .key = remote_key(), .is_alone = true, .thread = 1};
  submit(own);
  pass(kCallDeadline);
  ASSERT_EQ(ended(Status::kUnavailable), 1);
  submit({.op = Op::kGet, .key = remote_key(), .thread = 2});
  start(Op::kGet, 50'000, kCallDeadline);
  jump({});
  take_sent();
  submit(own);
  jump({});
  const std::vector<Request> sent = take_sent();
  EXPECT_EQ(std::ranges::count(sent, 2 * kCallDeadline, &Request::age), 1);
}

TEST_F(Unanswered, ARangesRoomGoesToItsOldestRepeatWhateverOtherRangesHaveTaken) {
  const Call flood{Op::kPut, remote_key(), Value::hollow("", 16 << 10)};
  submit(flood);
  Reply rest{take_sent().at(0).path};
  rest.path.ask_for_rest(2s);
  reply(rest);
  Call own = flood;
  own.is_alone = true;
  own.retry_for = 10s;
  submit(own);
  pass(1900ms);
  submit(flood);
  submit({.op = Op::kGet, .key = remote_key("other"), .is_alone = true});
  pass(1ms);
  take_sent();
  pass(200ms);
  EXPECT_GT(take_sent().at(0).age, 2s);
}

TEST_F(Unanswered, ARankThatHearsManyPacketsDoesNotHoldBackAFewTinyCalls) {
  hear_packets(2000);
  start(Op::kPut, 100);
  pass(1ms);
  EXPECT_EQ(take_sent().size(), 20);
}

TEST_F(Unanswered, AQueueBehindAnOutageIsToldFromOneThatMoves) {
  start(Op::kGet, 5000);
  for (int step = 0; step < 10; ++step) pass(100ms);
  ASSERT_FALSE(intake().takes_small);
  EXPECT_TRUE(intake().is_unanswered);
  answer(take_sent());
  EXPECT_FALSE(intake().is_unanswered);
}

TEST_F(Unanswered, SlowAnswersMakeAPrimaryGiveUpSoonerOnAllButUploads) {
  const auto time_given = [&](std::string key, size_t bytes) {
    submit({Op::kPut, remote_key(std::move(key)), Value::hollow("", bytes)});
    jump({});
    const std::vector<Request> sent = take_sent();
    if (!sent.at(0).is_upload()) answer(sent);
    return sent.at(0).time_left.span;
  };
  EXPECT_EQ(time_given("a", 100), kCallDeadline);
  hear_slow_answer(120ms);  // Of which 20 are ordinary.
  EXPECT_EQ(time_given("b", 100), kCallDeadline - 200ms);
  EXPECT_EQ(time_given("c", 1'000'000), kCallDeadline + kResumeWithin);
}

TEST_F(Unanswered, AFewCallsHaveAllTheirTime) {
  start(Op::kGet, 10);
  pass(kCallDeadline - 1ms);
  EXPECT_EQ(ended(Status::kUnavailable), 0);
}

TEST_F(Unanswered, OnlyWaitsAreCancelledAndTheyAreNotSentAgain) {
  start(Op::kWait, 1000);
  start(Op::kGet, 10);
  take_sent();
  cancel_all();
  cancel_all();
  pass(10s);
  EXPECT_EQ(ended(Status::kCancelled), 1000);
  EXPECT_EQ(ended(Status::kUnavailable), 10);
  EXPECT_EQ(std::ranges::count(take_sent(), Op::kWait, &Request::op), 0);
}

TEST_F(Unanswered, WaitsShutOutOnlyOtherWaits) {
  constexpr size_t kMost = 131'072;
  start(Op::kWait, kMost + 7);
  EXPECT_EQ(ended(Status::kUnavailable), 7);
  start(Op::kGet, kMost + 1);
  EXPECT_EQ(ended(Status::kUnavailable), 8);
}

TEST_F(Unanswered, QueuedCallsLeaveOldestFirstButForThoseWithTooLittleTime) {
  start(Op::kGet, 1000);
  start(Op::kPut, 2000);
  start(Op::kPut, 1, kCallDeadline);
  std::map<RangeId, uint64_t> last_key;
  for (std::vector<Request> sent = take_sent(); !sent.empty(); sent = take_sent()) {
    for (const Request& request : sent) {
      if (request.op != Op::kPut) continue;
      const uint64_t key = std::stoull(request.key);
      ASSERT_GT(key, std::exchange(last_key[request.range], key));
    }
    answer(sent);
  }
  EXPECT_EQ(ended(Status::kOk), 3000);
  EXPECT_EQ(ended(Status::kUnavailable), 1);
}

TEST_F(Unanswered, ABacklogDrainsInAFewRoundTripsOnceAnswersComeAgain) {
  start(Op::kPut, 1000);
  pass(10s);
  take_sent();
  pass(100ms);

  size_t settled = 0;
  for (int round_trip = 0; round_trip < 11; ++round_trip) {
    const std::vector<Request> settles = take_sent();
    settled += settles.size();
    answer(settles);
  }
  // Only those that were sent just before still wait for their answers.
  EXPECT_GE(settled, ended(Status::kUnknown) - 16);
  for (int second = 0; second < 2; ++second) {
    pass(1s);
    answer(take_sent());
  }
  pass(10s);
  EXPECT_EQ(take_sent().size(), 0);
}

TEST_F(Unanswered, AFailoverSendsItsCallsAgainAtOnce) {
  warm_up(300);
  start(Op::kGet, 300);
  const std::vector<Request> first = take_sent();
  const Rank failed = std::ranges::max(first, {}, &Request::target).target;
  std::vector<Request> others = first;
  const size_t lost =
      std::erase_if(others, [&](const Request& each) { return each.target == failed; });
  answer(others);
  pass(300ms);
  ASSERT_EQ(take_sent().size(), 0);

  suspend(failed);
  EXPECT_EQ(take_sent().size(), lost);
}

TEST_F(Unanswered, AFailoverDoesNotWaitForAWindowThatSilenceHasClosed) {
  start(Op::kGet, 3000);
  const std::vector<Request> first = take_sent();
  const Rank failed = std::ranges::max(first, {}, &Request::target).target;
  pass(1s);
  take_sent();

  suspend(failed);
  std::set<uint64_t> again;
  for (const Request& request : take_sent()) again.insert(request.path.number);
  for (const Request& request : first) {
    EXPECT_TRUE(request.target != failed || again.contains(request.path.number)) << request.key;
  }
}

TEST_F(Unanswered, ARankThatHearsNothingSoonStopsHedging) {
  warm_up(300);
  start(Op::kGet, 20);
  pass(700ms);
  EXPECT_GT(hedges, 0);
  EXPECT_LE(hedges, 8);
}

TEST_F(Unanswered, CallsThatAreOnlySlowAreNeverRepeated) {
  warm_up(300);
  size_t sent = 0;
  for (int round = 0; round < 3; ++round) {
    start(Op::kGet, 20);
    pass(700ms);
    const std::vector<Request> requests = take_sent();
    sent += requests.size();
    answer(requests);
  }
  EXPECT_EQ(sent, 60);
  EXPECT_EQ(ended(Status::kOk), 60);
}

TEST_F(Unanswered, FewSlowCallsAreSentAgainOrSettledWhileTheirLinksAreOpen) {
  warm_up(300);
  start(Op::kPut, 300);
  const std::vector<Request> slow = take_sent();
  ASSERT_EQ(slow.size(), 300);
  size_t repeats = 0;
  for (int step = 0; step < 25; ++step) {
    pass(100ms);
    start(Op::kGet, 1);
    std::vector<Request> sent = take_sent();
    repeats += std::erase_if(sent, [](const Request& each) { return each.op != Op::kGet; });
    answer(sent);
  }
  EXPECT_LE(repeats, 16);
  answer(slow);
  pass(10s);
  EXPECT_EQ(take_sent().size(), 0);
}

TEST_F(Unanswered, ASilentRangeHoldsBackOnlyItsOwnCalls) {
  start(Op::kGet, 20'000);
  std::optional<Rank> silent;
  size_t stuck = 0;
  for (int round_trip = 0; round_trip < 500; ++round_trip) {
    std::vector<Request> requests = take_sent();
    if (!silent) silent = requests.at(0).target;
    stuck += std::erase_if(requests, [&](const Request& each) { return each.target == silent; });
    pass(1ms);
    answer(requests);
  }
  EXPECT_GT(stuck, 0);
  EXPECT_GT(ended(Status::kOk), 20'000 / 15 * 14 - 200);
}

TEST_F(Unanswered, AWriteThatWaitedIsNotReleasedByOneThatWentAhead) {
  start(Op::kPut, 5000);
  std::map<RangeId, uint64_t> released;
  while (ended(Status::kOk) < 5000) {
    const std::vector<Request> requests = take_sent();
    ASSERT_FALSE(requests.empty());
    for (const Request& request : requests) {
      ASSERT_GE(request.path.number, released[request.range]);
      released[request.range] = request.released;
    }
    answer(requests);
  }
}

TEST_F(Unanswered, ACallersOnlyCallPassesAFlood) {
  start(Op::kPut, 50'000);
  const std::vector<Request> first = take_sent();
  submit({.op = Op::kPut, .key = remote_key(), .is_alone = true});
  answer(first);
  EXPECT_EQ(std::ranges::count(take_sent(), remote_key(), &Request::key), 1);
}

TEST_F(Unanswered, ACallThatIsRepeatedAfterARefusalPassesAFlood) {
  start(Op::kPut, 10'000);
  const std::vector<Request> first = take_sent();
  start(Op::kPut, 1, kCallDeadline - 1ms);
  pass(1us);
  ASSERT_EQ(ended(Status::kUnavailable), 1);
  const std::string again = std::to_string(last_call());
  submit({Op::kPut, again});
  answer(first);
  EXPECT_EQ(std::ranges::count(take_sent(), again, &Request::key), 1);
}

TEST_F(Unanswered, TheEndOfABurstIsSentWhileOneRoundTripIsLeft) {
  start(Op::kPut, 1);
  serve_for(90ms, 90ms);
  start(Op::kPut, 100, kCallDeadline - 200ms);
  serve_for(180ms, 90ms);
  EXPECT_EQ(ended(Status::kOk), 101);
}

TEST_F(Unanswered, AWriteWithRetryForStartsOverOnceCancelledAndKeepsItsAge) {
  submit({.op = Op::kAdd, .key = remote_key(), .retry_for = 10s});
  const Request first = take_sent().at(0);
  pass(5s);
  for (const Request& again : take_sent()) EXPECT_EQ(again.write_id(), first.write_id());
  reply({first.path, Verdict::kAnswered, {Status::kCancelled}});
  pass(1s);
  const Request second = take_sent().at(0);
  EXPECT_NE(second.write_id(), first.write_id());
  EXPECT_GE(second.age, 5s);
  answer({second});
  EXPECT_EQ(ended(Status::kOk), 1);
  EXPECT_EQ(ended(Status::kUnavailable) + ended(Status::kUnknown), 0);
}

TEST_F(Unanswered, CallsToARangeThatIsDownHoldOnlySoMuchMemory) {
  const std::string key = remote_key();
  take_down(key);
  const Value block = Value::hollow("block", size_t{8} << 20);
  for (int round = 1; round <= 2; ++round) {
    for (int put = 0; put < 10; ++put) submit({Op::kPut, key, block});
    EXPECT_EQ(ended(Status::kUnavailable), 10 * round - 3);
    pass(kCallDeadline);
  }
}

TEST_F(Unanswered, ARefusalIsWhatHasACallSentAgain) {
  start(Op::kPut, 1);
  const Request first = take_sent().at(0);
  refuse(first);
  pass(kSetbackPause);
  EXPECT_EQ(take_sent().at(0).write_id(), first.write_id());
}

TEST_F(Unanswered, AWriteMayStartUntilJustBeforeItsDeadlineAndIsAwaitedBeyondIt) {
  start(Op::kPut, 2, kCallDeadline - 60ms);
  const std::vector<Request> sent = take_sent();
  ASSERT_EQ(sent.size(), 2);
  pass(60ms + kWriteGrace - 1ms);
  answer({sent[0]});
  EXPECT_EQ(ended(Status::kOk), 1);
  pass(2ms);
  EXPECT_EQ(ended(Status::kUnknown), 1);
}

TEST_F(Unanswered, ARankWhoseTimersRunLateGivesAWriteNoGrace) {
  start(Op::kPut, 1);
  pass(1500ms);
  run_late(140ms);
  pass(100ms);
  EXPECT_EQ(ended(Status::kUnknown), 1);
}

TEST_F(Unanswered, OneAttemptThatWasDroppedSaysNothingOfAnother) {
  submit({Op::kPut, remote_key()});
  const Request first = take_sent().at(0);
  refuse(first);
  pass(kSetbackPause);
  reply({first.path, Verdict::kDropped});
  EXPECT_EQ(ended(Status::kUnavailable), 0);
}

TEST_F(Unanswered, AWriteThatItsPrimaryGaveUpOnIsUnavailable) {
  start(Op::kPut, 1);
  const Request request = take_sent().at(0);
  EXPECT_EQ(request.time_left.span, kCallDeadline);
  reply({request.path, Verdict::kAnswered, {.status = Status::kCancelled, .epoch = {7}}});
  EXPECT_EQ(ended(Status::kUnavailable), 1);
  EXPECT_EQ(last_epoch.value, 7);
}

TEST_F(Unanswered, AnAnswerBeyondItsCreditIsAskedForAgainWithEnough) {
  start(Op::kGet, 100);
  const Request last = take_sent().back();
  ASSERT_LT(last.path.credit, 30'000);
  reply({last.path, Verdict::kOversize, {.number = 30'000}});
  EXPECT_GE(take_sent().at(0).path.credit, 30'000);
}

TEST_F(Unanswered, ARankWhoseTimersRunLateGivesUpSoonerOnCallsUnderWay) {
  start(Op::kGet, 1);
  pass(1100ms);
  run_late(50ms);
  pass(1ms);
  EXPECT_EQ(ended(Status::kUnavailable), 0);
  run_late(350ms);
  pass(1ms);
  EXPECT_EQ(ended(Status::kUnavailable), 1);
}

// As on a virtual machine whose host takes its processors for moments.
TEST_F(Unanswered, ARankThatKeepsLosingTimeLeavesRoomForThatAfterQuietSeconds) {
  for (int gaps = 0; gaps < 4; ++gaps) {
    run_late(300ms);
    pass(3s);
  }
  pass(7s);
  start(Op::kPut, 1);
  start(Op::kGet, 1);
  pass(kPromisedBound - 2 * 300ms);
  EXPECT_EQ(ended(Status::kUnknown), 1);
  EXPECT_EQ(ended(Status::kUnavailable), 1);
}

TEST_F(Unanswered, OnePauseShortensNoLaterCall) {
  run_late(800ms);
  pass(10s);
  start(Op::kPut, 1);
  pass(kCallDeadline + kWriteGrace - 1ms);
  EXPECT_EQ(ended(Status::kUnknown), 0);
}

TEST_F(Unanswered, CallsWithRetryForGetAllTheirTimeOnALateAndOverloadedRank) {
  submit({.op = Op::kGet, .key = remote_key(), .retry_for = 4s});
  start(Op::kPut, 1);
  pass(2s);
  ASSERT_EQ(ended(Status::kUnknown), 1);
  submit({.op = Op::kSettle, .argument = last_ticket, .retry_for = 2s});
  for (int call = 0; call < 5000; ++call) {
    submit({.op = Op::kGet, .key = remote_key(), .retry_for = 2s});
  }
  pass(1300ms);
  run_late(800ms);
  pass(699ms);
  EXPECT_EQ(ended(Status::kUnavailable), 0);
  EXPECT_EQ(ended(Status::kUnknown), 1);
  pass(1ms);
  EXPECT_EQ(ended(Status::kUnavailable), 5001);
  EXPECT_EQ(ended(Status::kUnknown), 2);
}

TEST_F(Unanswered, OneTickEndsAnOverdueWriteEvenAmidAFlood) {
  start(Op::kPut, 1);
  start(Op::kGet, 100'000);
  jump(kLongestCall);
  EXPECT_EQ(ended(Status::kUnknown), 1);
  EXPECT_EQ(ended(Status::kUnavailable), 100'000);
}

TEST_F(Unanswered, TheWaitToBeSubmittedCountsAgainstTheDeadline) {
  start(Op::kGet, 1, 1s);
  pass(kCallDeadline - 1s);
  EXPECT_EQ(ended(Status::kUnavailable), 1);
}

TEST_F(Unanswered, AWriteWhoseTimeIsUpIsRefusedAndNotSent) {
  start(Op::kPut, 1, kCallDeadline);
  pass(10s);
  EXPECT_EQ(ended(Status::kUnavailable), 1);
  EXPECT_EQ(take_sent().size(), 0);
}

TEST_F(Unanswered, AReadThatAHopGaveBackIsSentAgainThoughAnotherWasToldToRest) {
  const Value heavy = Value::hollow("", 16'000);
  submit({Op::kGet, remote_key()});
  submit({Op::kGet, remote_key()});
  const std::vector<Request> requests = take_sent();
  ASSERT_EQ(requests.size(), 2);
  refuse(requests[1]);
  Reply served{.path = requests[0].path, .outcome = {.value = heavy}};
  served.path.ask_for_rest(2s);
  reply(served);
  pass(200ms);
  EXPECT_EQ(std::ranges::count(take_sent(), remote_key(), &Request::key), 1);
}

}  // namespace
}  // namespace holdfast::core
