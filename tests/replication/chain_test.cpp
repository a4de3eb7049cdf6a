// The two ends of a chained round, a message at a time. tests/sim/chain_test.cpp has whole jobs.

#include "protocol/replication/follower.h"
#include "protocol/replication/pipeline.h"
#include "tests/replication/one_rank.h"

namespace holdfast::core {
namespace {

constexpr Member kThird{{2}};
constexpr uint64_t kAmpleKib = 1 << 20;

// A primary whose two followers have answered a first round at once.
class ChainStart : public OneRank {
 protected:
  ChainStart() { direct_round({}); }

  void write(size_t bytes = 1) {
    replica.append({.generation = kTerm.generation,
                    .effect = Effect::kStore,
                    .key = "key",
                    .value = Value::copy_of(std::string(bytes, 'x'))});
  }
  // The Appends of one turn.
  std::vector<Append> flush() {
    pipeline.flush();
    std::vector<Append> appends;
    for (Message& message : std::exchange(sent, {})) {
      if (auto* append = std::get_if<Append>(&message)) appends.push_back(std::move(*append));
    }
    return appends;
  }
  bool begins_chain() {
    pipeline.want_round();
    const std::vector<Append> appends = flush();
    return appends.size() == 1 && appends.front().chain;
  }
  [[nodiscard]] Appended answer(bool ends_chain = false) const {
    return {.term = kTerm,
            .round = pipeline.round(),
            .matched = replica.last(),
            .room_kib = kAmpleKib,
            .ends_chain = ends_chain};
  }
  void answer_each() {
    for (const Member follower : {kOther, kThird}) pipeline.on(follower, answer());
  }
  void direct_round(Duration takes) {
    EXPECT_FALSE(begins_chain());
    context.now += takes;
    answer_each();
  }

  Pipeline pipeline{services, replica, kTerm};
};

TEST_F(ChainStart, OneAnswerConfirmsTheRoundForAllHolders) {
  write();
  ASSERT_TRUE(begins_chain());
  EXPECT_EQ(pipeline.matched(), 0);
  pipeline.on(kThird, answer(/*ends_chain=*/true));
  EXPECT_EQ(pipeline.matched(), 1);
  EXPECT_EQ(pipeline.confirmed(), pipeline.round());
}

TEST_F(ChainStart, ChainsRunEachWayInTurn) {
  std::vector<Rank> last;
  for (int round = 0; round < 3; ++round) {
    pipeline.want_round();
    last.push_back(flush().at(0).chain.value_or(Chain{}).onward.at(0));
    pipeline.on({last.back()}, answer(/*ends_chain=*/true));
  }
  EXPECT_NE(last[0], last[1]);
  EXPECT_EQ(last[0], last[2]);
}

// Its last chain took 8 ms, and another primary's has just passed on its way to kOther.
class ChainInCompany : public ChainStart {
 protected:
  ChainInCompany() {
    EXPECT_TRUE(begins_chain());
    context.now += milliseconds(8);
    pipeline.on(kThird, answer(/*ends_chain=*/true));
    services.last_chain = {kOther.rank, context.now, /*is_leaving=*/false, /*is_reversed=*/true};
    pipeline.want_round();
  }
};

TEST_F(ChainInCompany, ASlowChainWaitsToGoTheSameWayAsTheNextThatPasses) {
  EXPECT_TRUE(flush().empty());
  context.now += milliseconds(8);
  services.last_chain = {kOther.rank, context.now, /*is_leaving=*/true, /*is_reversed=*/true};
  const Chain chain = flush().at(0).chain.value_or(Chain{});
  EXPECT_EQ(chain.onward.at(0), kThird.rank);
}

TEST_F(ChainInCompany, ItGoesAloneIfNoneComes) {
  const Time until = pipeline.flush();
  ASSERT_EQ(until, context.now + milliseconds(10));
  context.now = until;
  EXPECT_EQ(flush().size(), 1);
}

TEST_F(ChainInCompany, ItDoesNotWaitForChainsThatTakeAnotherWay) {
  services.last_chain.sent_to = Rank{7};
  EXPECT_EQ(flush().size(), 1);
}

TEST_F(ChainStart, AQuickChainWaitsForNoOther) {
  ASSERT_TRUE(begins_chain());
  context.now += milliseconds(1);
  pipeline.on(kThird, answer(/*ends_chain=*/true));
  services.last_chain = {kOther.rank, context.now, /*is_leaving=*/false, /*is_reversed=*/true};
  EXPECT_TRUE(begins_chain());
}

TEST_F(ChainStart, AFollowerThatAnswersForItselfHasTheOthersAskedAtOnce) {
  write();
  ASSERT_TRUE(begins_chain());
  pipeline.on(kOther, answer());
  EXPECT_LT(pipeline.confirmed(), pipeline.round());
  const std::vector<Append> appends = flush();
  ASSERT_EQ(appends.size(), 1);
  EXPECT_FALSE(appends.front().chain);
  EXPECT_EQ(appends.front().entries.size(), 1);
}

TEST_F(ChainStart, AChainDoesNotSpeakForALearnerThatJoinedWhileItWasOut) {
  constexpr Member kLearner{{2}, {1}};
  write();
  ASSERT_TRUE(begins_chain());
  const Appended late = answer(/*ends_chain=*/true);
  pipeline.add_learner(kLearner, 1);
  pipeline.on(kThird, late);
  EXPECT_EQ(pipeline.matched(), 0);

  sent.clear();
  answer_each();
  Appended learned = answer();
  learned.copy = 1;
  pipeline.on(kLearner, learned);
  EXPECT_EQ(pipeline.matched(), 1);
  EXPECT_FALSE(begins_chain());
}

// Or a write would end as full, after a round that found room.
TEST_F(ChainStart, ALateChainDoesNotOverwriteNewerAnswers) {
  ASSERT_TRUE(begins_chain());
  Appended late = answer(/*ends_chain=*/true);
  late.room_kib = 0;
  context.now += milliseconds(100);
  ASSERT_EQ(flush().size(), 2);
  answer_each();
  pipeline.on(kThird, late);
  for (const Pipeline::Link& link : pipeline.links()) EXPECT_GT(link.room.now, 0);
}

// Slack would put off the verdict on a follower that has died.
TEST_F(ChainStart, TheWaitForALostChainIsNotTakenForASlowNetwork) {
  ASSERT_TRUE(begins_chain());
  context.now += milliseconds(100);
  ASSERT_EQ(flush().size(), 2);
  pipeline.on(kOther, answer());
  EXPECT_EQ(context.slack(), Duration{});
  EXPECT_EQ(context.congestion.own_peak(context.now), Duration{});
}

// As soon as if each had been asked from the start.
TEST_F(ChainStart, TheFollowerThatHoldsUpAChainHasItsPathProbedAfter400Milliseconds) {
  write();
  ASSERT_TRUE(begins_chain());
  const Time began = context.now;
  context.now += milliseconds(100);
  ASSERT_EQ(flush().size(), 2);
  context.now += milliseconds(1);
  pipeline.on(kOther, answer());
  pipeline.on(kThird, {.term = kTerm, .round = pipeline.round(), .lack = Lack::kValue});
  const auto is_probe = [](const Message& message) {
    return std::holds_alternative<MembershipMessage>(message);
  };
  for (Time next = pipeline.flush(); std::ranges::none_of(sent, is_probe);
       next = pipeline.flush()) {
    ASSERT_LE(next, began + kHoldUp);
    context.now = next;
  }
}

TEST_F(ChainStart, AFollowerThatIsBehindIsSentItsOwnRounds) {
  write(16 << 10);
  ASSERT_FALSE(begins_chain());
  pipeline.on(kOther, answer());
  pipeline.on(kThird, {.term = kTerm, .round = pipeline.round(), .lack = Lack::kValue});
  EXPECT_FALSE(begins_chain());
}

TEST_F(ChainStart, ARankThatIsCopyingTimesEachFollower) {
  Precedence::Claim copy(context.precedence);
  copy.set(Precedence::Need::kUrgent);
  EXPECT_FALSE(begins_chain());
}

// Only those show whether the queue is at this rank's own link.
TEST_F(ChainStart, SlowChainsTakeTurnsWithDirectRounds) {
  int chains = 0;
  for (int round = 0; round < 30; ++round) {
    const bool is_chain = begins_chain();
    context.now += milliseconds(is_chain ? 90 : 60);
    is_chain ? pipeline.on(kThird, answer(/*ends_chain=*/true)) : answer_each();
    chains += is_chain ? 1 : 0;
  }
  EXPECT_GE(chains, 20);
  EXPECT_EQ(context.congestion.standing_queue(context.now), milliseconds(60));
}

TEST_F(ChainStart, VerySlowRoundsGoToEachFollowerUntilOneIsQuicker) {
  ASSERT_TRUE(begins_chain());
  context.now += milliseconds(350);
  pipeline.on(kThird, answer(/*ends_chain=*/true));
  direct_round(milliseconds(220));
  direct_round(milliseconds(1));
  EXPECT_TRUE(begins_chain());
}

TEST_F(ChainStart, OneSlowFollowerLengthensTimeoutsAsMuchAsWhenItIsAskedDirectly) {
  ASSERT_TRUE(begins_chain());
  context.now += milliseconds(90);
  pipeline.on(kThird, answer(/*ends_chain=*/true));
  EXPECT_EQ(context.congestion.peak(context.now), milliseconds(90));
  EXPECT_EQ(context.congestion.own_peak(context.now), Duration{});
}

TEST_F(ChainStart, OnALongPathRoundsGoToEachFollower) {
  context.least_round_trip = milliseconds(25);
  direct_round(milliseconds(25));
  direct_round(milliseconds(25));
}

TEST_F(ChainStart, ManyCallsOrManyBytesGoToEachFollower) {
  for (int call = 0; call < 100; ++call) pipeline.want_read_round();
  direct_round(milliseconds(1));
  direct_round(milliseconds(20));
  write(16 << 10);
  direct_round({});
  EXPECT_TRUE(begins_chain());
}

class ChainLink : public OneRank {
 protected:
  // A round with one entry, at the place `first`. It goes on to kThird unless this rank is last.
  static Append chained(Sequence first, bool is_last) {
    Append append{.term = kTerm, .round = first, .first = first};
    append.entries.push_back({.generation = kTerm.generation,
                              .effect = Effect::kStore,
                              .key = "key",
                              .value = Value::copy_of("value")});
    append.chain = Chain{.primary = kOther, .room_kib = UINT64_MAX};
    if (!is_last) append.chain->onward = {kThird.rank};
    return append;
  }
  [[nodiscard]] const Appended& answer() const { return std::get<Appended>(sent.back()); }

  Follower follower{services, replica, kTerm, kOther};
};

TEST_F(ChainLink, AFollowerKeepsTheEntriesAndPassesThemOnWhole) {
  follower.on(chained(1, /*is_last=*/false));
  EXPECT_EQ(replica.last(), 1);
  ASSERT_EQ(sent.size(), 1);
  const Entry& entry = std::get<Append>(sent.back()).entries.at(0);
  EXPECT_EQ(entry.key, "key");
  EXPECT_EQ(entry.value.bytes(), "value");
}

TEST_F(ChainLink, AFollowerThatLacksAStagedValueSpeaksOnlyForItself) {
  for (const bool is_last : {false, true}) {
    Append append = chained(1, is_last);
    append.entries.front().effect = Effect::kStoreStaged;
    follower.on(std::move(append));
    EXPECT_FALSE(answer().ends_chain);
    EXPECT_EQ(answer().lack, Lack::kValue);
  }
}

TEST_F(ChainLink, AFollowerThatWouldHaveToDialTheNextSpeaksOnlyForItself) {
  links = LinkState::kNone;
  follower.on(chained(1, /*is_last=*/false));
  EXPECT_FALSE(answer().ends_chain);
  EXPECT_EQ(answer().matched, 1);
}

TEST_F(ChainLink, TheLastFollowerDoesNotVouchForEntriesThatOvertookTheChain) {
  for (const Sequence first : {1, 2}) {
    Append direct = chained(first, /*is_last=*/true);
    direct.chain.reset();
    follower.on(std::move(direct));
  }
  follower.on(chained(1, /*is_last=*/true));
  EXPECT_TRUE(answer().ends_chain);
  EXPECT_EQ(answer().matched, 1);
}

TEST_F(ChainLink, TheAnswerHasTheLeastRoomAndTheLongestRestOfAll) {
  Append append = chained(1, /*is_last=*/false);
  context.settings.memory_budget = 1 << 20;
  append.chain = Chain{kOther, {}, {kThird.rank}, kAmpleKib, milliseconds(7)};
  follower.on(std::move(append));

  context.settings.memory_budget = kAmpleKib << 10;
  follower.on(Append(std::get<Append>(sent.back())));
  EXPECT_GT(answer().room_kib, 0);
  EXPECT_LE(answer().room_kib, 1024);
  EXPECT_EQ(answer().rest, milliseconds(7));
}

}  // namespace
}  // namespace holdfast::core
