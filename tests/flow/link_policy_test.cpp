#include "protocol/flow/link_policy.h"

#include <gmock/gmock.h>

#include <deque>

namespace holdfast::core {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint32_t kSelf = 5;

constexpr Member member(uint32_t rank) { return {{rank}, {}}; }

// Records what the policy does with it, and reports what the test sets.
struct FakeStream final : Stream {
  bool push(Envelope&& envelope) override {
    const auto* request = std::get_if<Request>(&envelope.message);
    sent.push_back(request != nullptr
                       ? request->argument
                       : std::get<Probe>(std::get<MembershipMessage>(envelope.message)).stamp);
    return true;
  }
  void say_goodbye() override { said_goodbye = true; }
  void give_up() override { given_up = true; }
  void drop() override { dropped = true; }
  [[nodiscard]] bool is_leaving() const override { return said_goodbye || given_up; }
  [[nodiscard]] bool has_parted() const override { return parted; }
  [[nodiscard]] bool is_quiet() const override { return queued == 0; }
  [[nodiscard]] bool is_retransmitting() const override { return retransmitting; }
  [[nodiscard]] SentPackets sent_packets() const override { return {}; }
  [[nodiscard]] size_t queued_bytes() const override { return queued; }
  [[nodiscard]] Time last_moved() const override { return began; }
  [[nodiscard]] Time last_heard() const override { return began; }

  LinkId link;
  Time began;
  std::vector<uint64_t> sent;
  size_t queued = 0;
  bool said_goodbye = false;
  bool given_up = false;
  bool dropped = false;
  bool parted = false;
  bool retransmitting = false;
};

class Policy : public testing::Test, Transport {
 protected:
  Policy() { start(384); }

  void start(size_t budget) {
    policy.emplace(member(kSelf), budget, static_cast<Transport&>(*this),
                   [this](Member /*peer*/, LinkLoss loss) {
                     losses.push_back(loss);
                     if (on_loss) on_loss();
                   });
    policy->set_time(now);
  }
  void pass(Duration length) {
    const Time end = now + length;
    while (policy->next_due() <= end) {
      policy->set_time(now = std::max(now, policy->next_due()));
      policy->run_timers();
    }
    policy->set_time(now = end);
  }
  void send(uint32_t rank, uint64_t number, size_t bytes = 0) {
    const Value value = Value::copy_of(std::string(bytes, 'x'));
    policy->send(member(rank), {}, {{}, Request{.value = value, .argument = number}});
  }
  // Sends message 0 over a new connection.
  FakeStream& connect(uint32_t rank) {
    send(rank, 0);
    policy->on_opened(streams.back().link);
    return streams.back();
  }
  FakeStream& accept(uint32_t rank) {
    FakeStream& stream = add_stream({member(rank)});
    policy->on_accepted(stream.link, StreamPtr(&stream));
    return stream;
  }
  void end(FakeStream& stream, Ending ending) { policy->on_ended(stream.link, stream, ending); }
  void suspend_and_return(uint32_t rank) {
    const auto member_of = [](Rank each) { return member(each.value); };
    policy->on_view({Rank{rank}}, member_of);
    policy->on_view({}, member_of);
  }
  // Loses enough dials to use up the budget for them.
  void spend_dial_budget() {
    for (uint32_t rank = 100; rank < 140; ++rank) send(rank, 0);
    for (FakeStream& stream : streams) end(stream, Ending::kBroken);
  }

  Time now{1h};
  size_t allowance = 1000;
  bool short_of_memory = false;
  std::deque<FakeStream> streams;
  std::vector<LinkLoss> losses;
  std::function<void()> on_loss;
  std::optional<LinkPolicy> policy;

  [[nodiscard]] size_t sockets_open() const final {
    return std::ranges::count(streams, false, &FakeStream::dropped);
  }

 private:
  FakeStream& add_stream(LinkId link) {
    FakeStream& stream = streams.emplace_back();
    stream.link = link;
    stream.began = now;
    return stream;
  }
  StreamPtr dial(LinkId link, const Address& /*address*/) final {
    return StreamPtr(&add_stream(link));
  }
  [[nodiscard]] size_t sockets_allowed() const final { return allowance; }
  [[nodiscard]] bool is_short_of_memory() const final { return short_of_memory; }
};

TEST_F(Policy, EachLaneDialsOnceAndSendsInOrderWhenItOpens) {
  send(1, 1);
  send(1, 2, kLargeValueBytes);
  send(1, 3);
  ASSERT_EQ(streams.size(), 2);
  EXPECT_THAT(streams[0].sent, IsEmpty());
  for (const FakeStream& stream : streams) policy->on_opened(stream.link);
  send(1, 4);
  EXPECT_THAT(streams[0].sent, ElementsAre(1, 3, 4));
  EXPECT_EQ(streams[1].link.lane, Lane::kBulk);
  EXPECT_THAT(streams[1].sent, ElementsAre(2));
}

TEST_F(Policy, AFailedDialLosesItsMessagesAndSaysWhy) {
  send(1, 1);
  end(streams.back(), Ending::kRefused);
  pass(1s);
  EXPECT_EQ(streams.size(), 1);
  EXPECT_THAT(losses, ElementsAre(LinkLoss::kRefused));
  EXPECT_THAT(connect(1).sent, ElementsAre(0));
}

TEST_F(Policy, DialsOfADeadRankBackOffUpToALimit) {
  std::vector<Duration> gaps;
  send(1, 0);
  while (gaps.size() < 7) {
    FakeStream& last = streams.back();
    end(last, Ending::kRefused);
    send(1, 0);
    while (&streams.back() == &last) pass(1ms);
    gaps.push_back(streams.back().began - last.began);
  }
  EXPECT_THAT(gaps, ElementsAre(10ms, 20ms, 40ms, 80ms, 160ms, 320ms, 320ms));
}

TEST_F(Policy, OnlyTheFirstDialThatBreaksIsRepeatedAtOnce) {
  for (int tries = 0; tries < 2; ++tries) {
    send(1, 0);
    end(streams.at(tries), Ending::kBroken);
  }
  send(1, 0);
  EXPECT_EQ(streams.size(), 2);
}

TEST_F(Policy, WhatIsSentDuringAGoodbyeGoesOnTheNextConnection) {
  FakeStream& first = connect(1);
  first.said_goodbye = true;
  send(1, 1);
  end(first, Ending::kOrderly);
  pass({});
  ASSERT_EQ(streams.size(), 2);
  policy->on_opened(streams[1].link);
  EXPECT_THAT(streams[1].sent, ElementsAre(1));
  EXPECT_THAT(losses, IsEmpty());
}

TEST_F(Policy, APeersConnectionTakesOverFromADialThatHasNotOpened) {
  send(1, 1);
  EXPECT_THAT(accept(1).sent, ElementsAre(1));
  EXPECT_TRUE(streams[0].dropped);
  EXPECT_THAT(losses, IsEmpty());
}

TEST_F(Policy, OfCrossedDialsTheLowerRanksStays) {
  const FakeStream& to_higher = connect(kSelf + 1);
  accept(kSelf + 1);
  EXPECT_FALSE(to_higher.said_goodbye);

  FakeStream& to_lower = connect(kSelf - 1);
  const FakeStream& from_lower = accept(kSelf - 1);
  EXPECT_TRUE(to_lower.said_goodbye);
  send(kSelf - 1, 1);
  EXPECT_THAT(from_lower.sent, IsEmpty());  // It could overtake message 0.
  end(to_lower, Ending::kOrderly);
  EXPECT_THAT(from_lower.sent, ElementsAre(1));
  EXPECT_THAT(losses, IsEmpty());
}

TEST_F(Policy, NoMessageIsLostOnAConnectionThatThePeerHasLongReplaced) {
  FakeStream& ours = connect(kSelf + 1);
  const FakeStream& theirs = accept(kSelf + 1);
  pass(1500ms);
  send(kSelf + 1, 1);
  EXPECT_TRUE(ours.said_goodbye);
  end(ours, Ending::kBroken);
  EXPECT_THAT(theirs.sent, ElementsAre(1));
}

TEST_F(Policy, APeerThatDialsAgainHasLostItsConnectionUnlessItParted) {
  accept(1).parted = true;
  accept(1);
  EXPECT_THAT(losses, IsEmpty());
  accept(1);
  EXPECT_THAT(losses, ElementsAre(LinkLoss::kBroken));
  EXPECT_EQ(sockets_open(), 1);
}

TEST_F(Policy, AFullQueueDropsMessagesAndReportsThatOnceAfterwards) {
  FakeStream& stream = connect(1);
  stream.queued = LinkPolicy::kCriticalQueueBytes;
  send(1, 1);
  short_of_memory = true;
  send(1, 2);
  short_of_memory = false;
  stream.queued = LinkPolicy::kSmallQueueBytes;
  send(1, 3);
  EXPECT_THAT(losses, IsEmpty());
  pass({});
  EXPECT_THAT(losses, ElementsAre(LinkLoss::kSmallQueueFull));
  EXPECT_THAT(stream.sent, ElementsAre(0, 1));
}

TEST_F(Policy, SendingAgainIntoAFullQueueDoesNotGoRoundWithinOneStep) {
  FakeStream& stream = connect(1);
  stream.queued = LinkPolicy::kSmallQueueBytes;
  on_loss = [&] {
    if (losses.size() < 100) send(1, 2);
  };
  send(1, 1);
  pass({});
  EXPECT_EQ(losses.size(), 1);
  stream.queued = 0;
  pass(50ms);
  EXPECT_THAT(stream.sent, ElementsAre(0, 2));
}

TEST_F(Policy, TheQueueForADialIsBoundedInMemory) {
  short_of_memory = true;
  for (size_t count = 0; count < LinkPolicy::kCriticalQueueBytes / 8; ++count) send(1, 0);
  pass({});
  EXPECT_THAT(losses, ElementsAre(LinkLoss::kSmallQueueFull));
  policy->on_opened(streams[0].link);
  const size_t held = streams[0].sent.size() * sizeof(Envelope);
  EXPECT_GE(held, LinkPolicy::kCriticalQueueBytes);
  EXPECT_LT(held, LinkPolicy::kCriticalQueueBytes + sizeof(Envelope));
}

TEST_F(Policy, UnansweredDialsSpaceTheNextOutInTheOrderAsked) {
  spend_dial_budget();
  const size_t before = streams.size();
  for (const uint32_t rank : {9, 1, 7}) send(rank, 0);
  pass(500ms);
  ASSERT_EQ(streams.size(), before + 2);
  EXPECT_EQ(streams[before].link.peer, member(9));
  EXPECT_EQ(streams[before + 1].link.peer, member(1));

  policy->on_opened(streams.back().link);
  pass({});
  EXPECT_EQ(streams.back().link.peer, member(7));
}

TEST_F(Policy, ADialThatNothingHasWantedForASecondIsDroppedAndReported) {
  spend_dial_budget();
  losses.clear();
  for (uint32_t rank = 200; rank < 300; ++rank) send(rank, 0);
  pass(900ms);
  send(299, 1);
  pass(200ms);
  const size_t before = streams.size();
  for (size_t next = before - 1; next < streams.size(); ++next) {
    policy->on_opened(streams[next].link);
    pass({});
  }
  ASSERT_EQ(streams.size(), before);
  EXPECT_THAT(streams.back().sent, ElementsAre(0, 1));
  EXPECT_EQ(streams.size() - 40 + losses.size(), 100U);
}

TEST_F(Policy, StaleProbesDoNotLeaveWhenALinkOpensAtLast) {
  send(1, 0);
  for (uint64_t stamp = 1; stamp <= 5; ++stamp) {
    policy->send(member(1), {}, {{}, MembershipMessage(Probe{stamp})});
    pass(400ms);
  }
  EXPECT_EQ(policy->state_of(member(1)), LinkState::kDialing);
  policy->on_opened(streams.back().link);
  EXPECT_THAT(streams.back().sent, ElementsAre(0, 4, 5));
  EXPECT_EQ(policy->state_of(member(1)), LinkState::kOpen);
}

TEST_F(Policy, AFirstDialGoesBeforeThoseToPeersThatDidNotAnswer) {
  spend_dial_budget();
  for (uint32_t rank = 100; rank < 140; ++rank) send(rank, 0);
  pass(100ms);
  const size_t before = streams.size();
  send(1, 0);
  pass(250ms);
  EXPECT_EQ(streams.at(before).link.peer, member(1));
}

TEST_F(Policy, ABusyLinkKeepsItsTurnToDial) {
  spend_dial_budget();
  for (const uint32_t rank : {1, 2, 1}) send(rank, 0);
  pass(250ms);
  EXPECT_EQ(streams.back().link.peer, member(1));
}

TEST_F(Policy, ARankThatReturnsHasItsDoubtfulConnectionsReplaced) {
  const FakeStream& silent = connect(1);
  const FakeStream& never_suspended = connect(2);
  pass(2s);
  const FakeStream& fresh = connect(3);
  FakeStream& stalled = connect(4);
  stalled.retransmitting = true;
  send(6, 1);
  const FakeStream& swallowed = streams.back();
  for (const uint32_t rank : {1, 3, 4, 6}) suspend_and_return(rank);
  pass({});

  EXPECT_TRUE(silent.said_goodbye);
  EXPECT_FALSE(never_suspended.is_leaving());
  EXPECT_FALSE(fresh.is_leaving());
  EXPECT_TRUE(stalled.given_up);
  ASSERT_TRUE(swallowed.dropped);
  policy->on_opened(swallowed.link);
  EXPECT_THAT(streams.back().sent, ElementsAre(1));
}

TEST_F(Policy, AConnectionThatWasHeardOnDuringTheSuspensionIsKept) {
  const auto member_of = [](Rank each) { return member(each.value); };
  const FakeStream& older = connect(1);
  policy->on_view({Rank{1}, Rank{2}}, member_of);
  pass(5s);
  const FakeStream& newer = accept(2);
  pass(2s);
  policy->on_view({Rank{0}, Rank{1}, Rank{2}}, member_of);
  policy->on_view({}, member_of);
  EXPECT_TRUE(older.said_goodbye);
  EXPECT_FALSE(newer.is_leaving());
}

TEST_F(Policy, EveryConnectionToAReplacedProcessIsClosed) {
  connect(kSelf + 1);
  accept(kSelf + 1);
  send(kSelf + 1, 1, kLargeValueBytes);
  policy->on_opened(streams.back().link);
  connect(1);
  for (const uint32_t incarnation : {1, 2}) {  // The view does not have the second yet.
    policy->send({{kSelf + 1}, {incarnation}}, {}, {{}, Request{}});
    policy->on_opened(streams.back().link);
  }
  // This rank has missed the view that suspended the old process.
  policy->on_view({}, [](Rank rank) { return Member{rank, {rank.value == kSelf + 1 ? 1U : 0U}}; });
  std::vector<bool> closing;
  for (const FakeStream& stream : streams) closing.push_back(stream.said_goodbye);
  EXPECT_THAT(closing, ElementsAre(true, true, true, false, false, false));
}

TEST_F(Policy, OurOwnReturnRenewsEveryLinkOnlyAfterABreak) {
  const FakeStream& silent = connect(1);
  pass(2s);
  suspend_and_return(kSelf);
  EXPECT_FALSE(silent.said_goodbye);
  end(connect(2), Ending::kBroken);
  suspend_and_return(kSelf);
  EXPECT_TRUE(silent.said_goodbye);
}

TEST_F(Policy, ABurstOfBulkLinksClosesNoSmallLinkWithinTheBudget) {
  start(2);
  const FakeStream& contact = connect(1);
  pass(5s);
  for (uint32_t rank = 10; rank < 15; ++rank) {
    send(rank, 0, kLargeValueBytes);
    policy->on_opened(streams.back().link);
  }
  pass(5s);
  EXPECT_FALSE(contact.said_goodbye);
  EXPECT_EQ(std::ranges::count(streams, true, &FakeStream::said_goodbye), 4);
}

TEST_F(Policy, IdleLinksBeyondTheBudgetCloseOldestFirstUnlessBusy) {
  start(3);
  for (const uint32_t rank : {9, 8, 7, 1, 2}) {
    connect(rank);
    pass(1ms);
  }
  streams[0].queued = 1;
  pass(3s);
  std::vector<uint32_t> closing;
  for (const FakeStream& stream : streams) {
    if (stream.said_goodbye) closing.push_back(stream.link.peer.rank.value);
  }
  EXPECT_THAT(closing, ElementsAre(8, 7));
}

TEST_F(Policy, AtTheCeilingADialWaitsForAnotherLinkToClose) {
  allowance = 16;
  start(384);
  for (uint32_t rank = 10; rank < 23; ++rank) connect(rank);
  send(1, 0);
  pass(20ms);
  ASSERT_EQ(streams.size(), 13);
  ASSERT_TRUE(streams[0].said_goodbye);
  end(streams[0], Ending::kOrderly);
  pass(5ms);
  EXPECT_EQ(streams.back().link.peer, member(1));
}

TEST_F(Policy, ADialDoesNotWaitForGoodbyesThatNobodyAnswers) {
  for (uint32_t rank = 10; rank < 30; ++rank) connect(rank);
  policy->on_out_of_sockets();
  pass({});
  for (FakeStream& stream : streams) {
    if (stream.said_goodbye) stream.queued = 1;  // These are never answered.
  }
  streams[10].say_goodbye();
  streams[10].queued = 1;
  send(1, 0);
  for (int round = 0; round < 20; ++round) {
    pass(5ms);
    for (size_t index = 0; index < 20; ++index) {
      FakeStream& stream = streams[index];
      if (stream.said_goodbye && stream.queued == 0 && !stream.dropped)
        end(stream, Ending::kOrderly);
    }
  }
  EXPECT_EQ(streams.back().link.peer, member(1));
}

TEST_F(Policy, RunningOutOfSocketsLowersTheCeilingForAWhile) {
  const auto closing = [&] { return std::ranges::count(streams, true, &FakeStream::said_goodbye); };
  for (uint32_t rank = 10; rank < 30; ++rank) connect(rank);
  policy->on_out_of_sockets();
  pass({});
  EXPECT_EQ(closing(), 5);
  for (FakeStream& stream : streams) {
    if (stream.said_goodbye) end(stream, Ending::kOrderly);
  }
  pass(11s);
  for (uint32_t rank = 30; rank < 50; ++rank) connect(rank);
  pass(3s);
  EXPECT_EQ(closing(), 5);
}

TEST_F(Policy, WindingDownWaitsForADialAndThenForItsGoodbye) {
  send(1, 1);
  EXPECT_FALSE(policy->wind_down());
  policy->on_opened(streams[0].link);
  EXPECT_FALSE(policy->wind_down());
  EXPECT_THAT(streams[0].sent, ElementsAre(1));
  EXPECT_TRUE(streams[0].said_goodbye);
  end(streams[0], Ending::kOrderly);
  EXPECT_TRUE(policy->wind_down());
}

}  // namespace
}  // namespace holdfast::core
