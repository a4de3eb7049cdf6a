#include "peer/origin.h"

#include <gtest/gtest.h>

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;

// Rank 0's calls, in a job whose other ranks answer only when the test does.
class Unanswered : public testing::Test, private Host, private RouterHost {
 protected:
  // On keys whose primary is another rank.
  void start(Op op, size_t count, Duration waited = {}) {
    while (count > 0) {
      std::string key = std::to_string(++last_call_);
      if (context_.view->primary(context_.layout().range_of(key)) == context_.self) continue;
      origin_.submit(last_call_, {op, std::move(key)}, context_.now - waited);
      --count;
    }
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
  void run_late(Duration late) { origin_.note_lateness(late); }
  std::vector<Request> take_sent() { return std::exchange(sent_, {}); }
  [[nodiscard]] size_t ended(Status status) const { return std::ranges::count(ends_, status); }

 private:
  void send(Member /*to*/, const Address& /*address*/, Envelope&& envelope) override {
    sent_.push_back(std::get<Request>(envelope.message));
  }
  void complete(CallId /*call*/, Outcome&& outcome) override { ends_.push_back(outcome.status); }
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
  Origin origin_{context_, router_};
};

TEST_F(Unanswered, CallsAreRepeatedAtATrickleAndStillEndOnTime) {
  start(Op::kPut, 1000);
  EXPECT_EQ(take_sent().size(), 1000);
  pass(kCallDeadline);
  EXPECT_EQ(ended(Status::kUnknown), 1000);
  EXPECT_LE(take_sent().size(), 70);

  pass(10s);
  EXPECT_EQ(take_sent().size(), 100);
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
  // Only the scouts of the last 1.6 s still wait for their answers.
  EXPECT_GE(settled, 1000 - 16);
  for (int second = 0; second < 2; ++second) {
    pass(1s);
    answer(take_sent());
  }
  pass(10s);
  EXPECT_EQ(take_sent().size(), 0);
}

TEST_F(Unanswered, AFailoverDoesNotWaitForTheBudget) {
  start(Op::kGet, 3000);
  const std::vector<Request> first = take_sent();
  const Rank failed = std::ranges::max(first, {}, &Request::target).target;
  pass(1s);
  take_sent();

  suspend(failed);
  EXPECT_GE(std::ssize(take_sent()), std::ranges::count(first, failed, &Request::target));
}

TEST_F(Unanswered, CallsThatAreOnlySlowAreSoonNoLongerRepeated) {
  size_t sent = 0;
  for (int round = 0; round < 3; ++round) {
    start(Op::kGet, 20);
    pass(700ms);
    const std::vector<Request> requests = take_sent();
    sent = requests.size();
    answer(requests);
  }
  EXPECT_EQ(sent, 20);
}

TEST_F(Unanswered, ARankThatIsCutOffGivesUpSoonerUntilItsCallsStopExpiring) {
  start(Op::kGet, 100);
  pass(kCallDeadline);
  start(Op::kGet, 1);
  pass(1s);
  EXPECT_EQ(ended(Status::kUnavailable), 101);

  pass(3s);
  start(Op::kGet, 1);
  pass(kCallDeadline - 1ms);
  EXPECT_EQ(ended(Status::kUnavailable), 101);
}

TEST_F(Unanswered, AFewExpiriesOrSlowAnswersShortenNoDeadline) {
  start(Op::kGet, 3);
  pass(kCallDeadline);
  take_sent();
  start(Op::kGet, 100);
  const std::vector<Request> slow = take_sent();
  pass(kCallDeadline - 1ms);
  EXPECT_EQ(ended(Status::kUnavailable), 3);
  answer({slow.begin(), slow.begin() + 50});
  pass(1ms);

  start(Op::kGet, 1);
  pass(kCallDeadline - 100ms);
  EXPECT_EQ(ended(Status::kUnavailable), 53);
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

TEST_F(Unanswered, OneTickEndsAnOverdueWriteEvenAmidAFlood) {
  start(Op::kPut, 1);
  start(Op::kGet, 100'000);
  jump(kBackstop);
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

}  // namespace
}  // namespace holdfast::core
