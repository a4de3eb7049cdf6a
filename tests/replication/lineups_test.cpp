// The rules of lineups and elections, one by one. tests/models/lineup_model_test.cpp has what goes
// wrong without each, and tests/sim/bench_test.cpp those that take a whole job.
#include "protocol/replication/lineups.h"

#include "protocol/membership/view/rosters.h"
#include "protocol/replication/election.h"
#include "protocol/replication/range.h"
#include "tests/replication/one_rank.h"

namespace holdfast::core {
namespace {

class WithRoster : public OneRank {
 protected:
  WithRoster() {
    context.view = View::launch(std::make_shared<Layout>(uniform_sites(15, 1, 1), 5),
                                std::vector<Address>(15));
    holders = range().holders;
  }

  [[nodiscard]] const RangeState& range() const { return context.view->range(kTerm.range); }
  [[nodiscard]] Term term() const { return {kTerm.range, range().generation}; }
  [[nodiscard]] Members first(size_t count) const {
    return {holders.begin(), holders.begin() + count};
  }
  void suspend(std::vector<Member> members) {
    context.view = View::advance(context.view, {.silent = std::move(members)});
  }
  void note_by(Lineups& lineups, size_t notaries) const {
    for (const Member notary : std::span(range().roster.notaries).first(notaries)) {
      lineups.on(notary, Noted{term(), lineups.newest().serial});
    }
    lineups.on_confirmed();
  }

  Members holders;
};

TEST_F(WithRoster, AFollowerIsSkippedOnceFourNotariesHaveTheLineup) {
  Lineups lineups(services, term(), std::nullopt);
  lineups.issue(first(4), 1);
  lineups.tick();
  EXPECT_EQ(sent.size(), kNotaries);
  note_by(lineups, 3);
  note_by(lineups, 3);
  lineups.on(holders[1], Noted{term(), lineups.newest().serial});
  lineups.on(range().roster.notaries[3], Noted{term(), lineups.newest().serial - 1});
  lineups.on_confirmed();
  EXPECT_FALSE(lineups.may_skip(holders[4]));
  note_by(lineups, 4);
  EXPECT_TRUE(lineups.may_skip(holders[4]));
  EXPECT_FALSE(lineups.may_skip(holders[3]));
}

TEST_F(WithRoster, AWholeLineupNeedsNoNotary) {
  Lineups lineups(services, term(), Lineup{.players = holders});
  EXPECT_FALSE(lineups.is_whole());
  lineups.on_confirmed();
  EXPECT_TRUE(lineups.is_whole());
  EXPECT_EQ(lineups.tick(), kNever);
  EXPECT_TRUE(sent.empty());
}

TEST_F(WithRoster, ThePlayersAreAQuorum) {
  const Lineups lineups(services, term(), std::nullopt);
  EXPECT_TRUE(lineups.allows(first(3)));
  EXPECT_FALSE(lineups.allows(first(2)));
}

TEST_F(WithRoster, APlayerOfALineupThatNeverCameIntoForceIsStillWaitedFor) {
  Lineups lineups(services, term(), std::nullopt);
  lineups.issue(first(4), 1);
  note_by(lineups, 4);
  lineups.issue(holders, 2);
  lineups.issue(first(4), 3);
  EXPECT_FALSE(lineups.may_skip(holders[4]));
  note_by(lineups, 4);
  EXPECT_TRUE(lineups.may_skip(holders[4]));
}

TEST_F(WithRoster, ALineupWithADroppedPlayerNeverComesIntoForce) {
  suspend({holders[2]});
  Lineups lineups(services, term(), Lineup{.players = first(3)});
  note_by(lineups, 5);
  EXPECT_FALSE(lineups.has_any_in_force());
  EXPECT_FALSE(lineups.may_skip(holders[4]));
}

TEST_F(WithRoster, AnOlderLineupReplacesNoNewerOne) {
  services.lineups.note(kTerm.range, {{1}, 2, 0, first(3)});
  services.lineups.note(kTerm.range, {{1}, 1, 9, holders});
  EXPECT_EQ(services.lineups.find(kTerm.range).value_or(Lineup{}).players, first(3));
}

TEST_F(WithRoster, LineupsEndWithTheirRoster) {
  services.lineups.note(kTerm.range, {{1}, 0, 1, first(3)});
  suspend({holders[4]});
  services.lineups.on_view(*context.view);
  EXPECT_TRUE(services.lineups.find(kTerm.range));
  context.view = View::advance(
      context.view, {.promotions = {{kTerm.range, range().generation, range().holders}}});
  services.lineups.on_view(*context.view);
  EXPECT_FALSE(services.lineups.find(kTerm.range));
}

TEST_F(WithRoster, AnElectionHearsEveryQuorumOfTheRosterAndNotJustOfTheList) {
  suspend({holders[3], holders[4]});
  Election election(services, {term()});
  election.on(holders[1], {term()});
  EXPECT_FALSE(election.is_complete());
  election.on(holders[2], {term()});
  EXPECT_TRUE(election.is_complete());
}

TEST_F(WithRoster, ALoneSurvivorNeedsTwoNotariesAndTakesTheirNewestLineup) {
  suspend({holders.begin() + 1, holders.end()});
  const Members others(holders.begin() + 1, holders.end());
  Election election(services, {term()});
  election.on(range().roster.notaries[0], {term(), Lineup{{1}, 1, 1, others}});
  election.on(range().roster.notaries[0], {term()});
  EXPECT_FALSE(election.is_complete());
  election.on(range().roster.notaries[4], {term(), Lineup{{1}, 0, 7, holders}});
  EXPECT_TRUE(election.is_complete());
  EXPECT_EQ(election.newest().players, others);
}

TEST_F(WithRoster, NotariesHaveNoVoteInALaterBallot) {
  Election election(services, {{kTerm.range, range().generation, 5}});
  for (int asks = 0; asks < 2; ++asks) context.now = election.tick();
  EXPECT_EQ(sent.size(), 2 * (holders.size() - 1));
}

TEST_F(WithRoster, AVoteEndsTheVotersPartInEarlierTerms) {
  context.self = holders[1];
  Range voter(services, kTerm.range);
  voter.on(holders[2], AskVote{{kTerm.range, range().generation, 2}});
  voter.on(holders[0], Append{.term = term(), .round = 1, .first = 1, .entries = {Entry{}}});
  EXPECT_EQ(voter.replica().last(), 0);
}

// A reader would otherwise take a restarted rank's claim of a task for that of one which is down.
TEST_F(WithRoster, ADeputysAnswersCarryTheEpochOfAWriterWhoseViewItLacks) {
  const Epoch writers{7};
  replier.note_epoch(writers);
  replica.append({.generation = range().generation});
  Pipeline(services, replica, term()).flush();
  Append append = std::get<Append>(sent.back());

  context.self = holders[1];
  Replier own(context, services.blocks);
  const Services deputys{context,         services.membership,  own,
                         services.blocks, services.coding,      services.congestion,
                         services.repair, services.memory_bytes};
  Range(deputys, kTerm.range).on(holders[0], std::move(append));
  EXPECT_EQ(own.epoch(), writers);
}

// The deputy has committed another write in that place.
TEST_F(WithRoster, ABenchedFollowerCommitsNoEntryThatItHasNotCompared) {
  replica.append({.generation = range().generation});
  const Term deputys{kTerm.range, range().generation, 2};
  Follower follower(services, replica, deputys, holders[2]);
  follower.on(Append{.term = deputys, .round = 3, .committed = 1, .first = 2, .kept = 1});
  EXPECT_EQ(replica.committed(), 0);
}

TEST_F(WithRoster, APromotionAwaitsEveryHoldersPledge) {
  Pipeline pipeline(services, replica, term());
  EXPECT_FALSE(pipeline.prepare_promotion());
  pipeline.flush();
  EXPECT_TRUE(std::get<Append>(sent.back()).is_final);
  for (size_t place = 1; place < holders.size(); ++place) {
    EXPECT_FALSE(pipeline.prepare_promotion());
    pipeline.on(holders[place], {.term = term(), .round = pipeline.round()});
  }
  EXPECT_TRUE(pipeline.prepare_promotion());
}

TEST_F(WithRoster, AHolderBeginsNoBallotWhileItsPledgeLasts) {
  context.self = holders[1];
  Range holder(services, kTerm.range);
  holder.on(holders[0], Append{.term = term(), .round = 2, .first = 1, .is_final = true});
  holder.on(holders[0], Append{.term = term(), .round = 1, .first = 1});
  holder.on(holders[0], Summons{term()});
  EXPECT_EQ(holder.term().ballot, 0);
  holder.on(holders[0], Append{.term = term(), .round = 3, .first = 1});
  holder.on(holders[0], Summons{term()});
  EXPECT_EQ(holder.term().ballot, 1);
}

TEST_F(WithRoster, APrimaryThatTakesTheLeadBackStillKeepsTheFragmentsOfACutThatIsAway) {
  context.view = View::launch(std::make_shared<Layout>(uniform_sites(15, 1, 1), 5),
                              std::vector<Address>(15), {1}, false, {}, {}, {},
                              /*codes_blocks=*/true);
  Range primary(services, kTerm.range);
  ASSERT_TRUE(primary.cuts().await("/cut", 7, context.now));
  const Term deputys{kTerm.range, range().generation, 1};
  primary.on(holders[1], Append{.term = deputys, .round = 1, .first = 1});
  primary.flush();
  for (const Member voter : holders) primary.on(voter, Vote{primary.term()});
  primary.flush();
  ASSERT_NE(primary.primary(), nullptr);
  EXPECT_TRUE(primary.cuts().needs({kOther, 1}, 7));
}

// The last lineup had three players, and a view has dropped one. Until the next is in force, the
// loss of the other two would have that one listed again, with its rows and its tail.
class DroppedPlayer : public WithRoster {
 protected:
  DroppedPlayer() {
    suspend({holders[2]});
    context.view = View::advance(context.view, {.resumed = {holders[2]}});
  }
  Pipeline& lead() {
    return pipeline_.emplace(services, replica, term(), Mandate{Lineup{.players = first(3)}});
  }
  void confirm_round() {
    pipeline_->flush();
    for (const Member who : range().holders) {
      pipeline_->on(who, {.term = term(), .round = pipeline_->round(), .matched = replica.last()});
    }
    pipeline_->bench().review_lineup();
  }

 private:
  std::optional<Pipeline> pipeline_;
};

TEST_F(DroppedPlayer, NothingCommitsUntilALineupIsInForce) {
  replica.append({});
  const Pipeline& pipeline = lead();
  confirm_round();
  EXPECT_EQ(pipeline.matched(), 0);
  confirm_round();
  EXPECT_EQ(pipeline.matched(), 1);
}

TEST_F(DroppedPlayer, NoCopyChangesItsRowsUntilThen) {
  const RanksUntil awaited;
  Repair repairs(services, replica, lead(), term(), awaited);
  const auto begins_copy = [&] {
    for (int ticks = 0; ticks < 500 && repairs.learners() == 0; ++ticks) {
      context.now += milliseconds(10);
      repairs.tick();
    }
    return repairs.learners() > 0;
  };
  confirm_round();
  EXPECT_FALSE(begins_copy());
  confirm_round();
  EXPECT_TRUE(begins_copy());
}

TEST_F(DroppedPlayer, NoFragmentOfAHeadInItsTailIsFreedUntilThen) {
  Stripes stripes(services, replica, lead(), term());
  const Inventory inventory{term(), 1, {FragmentName{{holders[2], 1}, 0}}};
  confirm_round();
  stripes.on(holders[1], inventory);
  EXPECT_EQ(context.events["orphan_fragment_dropped"], 0);
  confirm_round();
  stripes.on(holders[1], inventory);
  EXPECT_EQ(context.events["orphan_fragment_dropped"], 1);
}

TEST(KeptLog, HoldsCommittedEntriesUntilEveryHolderHasThem) {
  Replica replica;
  for (uint64_t number = 1; number <= 4; ++number) replica.append({.id = {kOther, number}});
  replica.keep_after(1);
  while (replica.committed() < replica.last()) replica.commit_next();
  EXPECT_EQ(replica.stable(), 1);
  EXPECT_EQ(replica.at(2).id.number, 2);
  replica.keep_after(3);
  EXPECT_EQ(replica.stable(), 3);
  EXPECT_EQ(replica.kept_bytes(), bytes_of(replica.at(4)));
}

}  // namespace
}  // namespace holdfast::core
