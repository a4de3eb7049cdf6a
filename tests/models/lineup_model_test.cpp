#include "tests/models/lineup_model.h"

#include <gtest/gtest.h>

namespace holdfast::core::models::lineups {
namespace {

constexpr Bounds kSmall{.spares = 1, .writes = 2, .ballots = 2, .views = 4, .lineups = 3};
constexpr Bounds kFullSize{.holders = 5,
                           .quorum = 3,
                           .spares = 1,
                           .notaries = 5,
                           .note_takers = 4,
                           .writes = 3,
                           .ballots = 3,
                           .views = 4,
                           .lineups = 4};

// Members 0 to 2 hold the range, two make a quorum, and 0 leads.
void expect_needed(Rule rule, std::string_view steps, std::string_view fault) {
  EXPECT_EQ(check(kSmall, Story{steps}, rule).counterexample, fault);
  EXPECT_EQ(check(kSmall, Story{steps}).counterexample, "");
}

TEST(LineupModel, NoRandomHistoryLosesAWriteOrGivesAWrongAnswer) {
  EXPECT_EQ(check(kSmall, RandomRuns{10'000}).counterexample, "");
  EXPECT_EQ(check(kFullSize, RandomRuns{2'000}).counterexample, "");
}

TEST(LineupModel, TheSearchFindsAMissingRule) {
  EXPECT_NE(check(kSmall, RandomRuns{10'000}, Rule::kOnlyAPlayerLeads).counterexample, "");
}

TEST(LineupModel, ALineupThatLeavesOutIsOnTheNotaries) {
  expect_needed(
      Rule::kALineupThatLeavesOutIsOnTheNotaries,
      "write at 0; a view suspends 0 2; a lineup has 0 2; the log reaches 2; the generation begins "
      "at 1; a vote comes from notary 0; the election is won by 1; the lineup comes into force at "
      "0; commit at 0; a view suspends 2; a view suspends 1; the generation begins at 0; a vote "
      "comes from 1; the election is won by 0; a primary asks for 0 1; a view lists 0 1; ",
      "a holder lacks a write");
}

TEST(LineupModel, ALineupIsOnAllItsPlayers) {
  expect_needed(Rule::kALineupIsOnAllItsPlayers,
                "a lineup has 0 2; write at 0; a view suspends 0; a view suspends 2; the log "
                "reaches 1; a lineup has 0 1; the lineup reaches notary 0; the generation begins "
                "at 1; a vote comes from 2; the lineup comes into force at 0; commit at 0; the "
                "players are asked for by 1; a view lists 0 2; ",
                "a holder lacks a write");
}

TEST(LineupModel, ThePlayersAreAQuorum) {
  expect_needed(Rule::kThePlayersAreAQuorum,
                "write at 0; a lineup has 0; the lineup reaches notary 0; the lineup comes into "
                "force at 0; commit at 0; ",
                "a write has too few copies");
}

TEST(LineupModel, OnlyALevelFollowerBecomesAPlayer) {
  expect_needed(
      Rule::kOnlyALevelFollowerBecomesAPlayer,
      "write at 0; a ballot begins at 2; the log reaches 1; a lineup has 0 1; a pledge comes from "
      "1; the lineup reaches notary 0; the lineup comes into force at 0; commit at 0; a lineup has "
      "0 1 2; an empty round reaches 1; a vote comes from 1; the election is won by 2; ",
      "a stale get");
}

TEST(LineupModel, ANewPlayerIsWaitedForAtOnce) {
  expect_needed(
      Rule::kANewPlayerIsWaitedForAtOnce,
      "a lineup has 0 1; a view suspends; the generation begins at 0; a vote comes from 1; the "
      "election is won by 0; the lineup reaches notary 0; a pledge comes from 1; the lineup comes "
      "into force at 0; the log reaches 2; a ballot begins at 2; write at 0; a lineup has 0 2; the "
      "log reaches 1; commit at 0; a vote comes from 0; the election is won by 2; ",
      "a stale get");
}

TEST(LineupModel, AnOlderLineupReplacesNoNewerOne) {
  expect_needed(Rule::kAnOlderLineupReplacesNoNewerOne,
                "a lineup has 0 2; a ballot begins at 1; a vote comes from 2; the election is won "
                "by 1; a lineup has 1 2; the lineup reaches notary 0; write at 1; the log reaches "
                "2; the lineup comes into force at 1; commit at 1; the lineup reaches notary 0; a "
                "view suspends 1 2; the generation begins at 0; a vote comes from notary 0; the "
                "players are asked for by 0; a view lists 0 2; ",
                "a holder lacks a write");
}

TEST(LineupModel, AnElectionHearsEveryQuorumOfTheRoster) {
  expect_needed(Rule::kAnElectionHearsEveryQuorumOfTheRoster,
                "a ballot begins at 2; a vote comes from 0; the election is won by 2; write at 2; "
                "a lineup has 1 2; an empty round reaches 1; the lineup reaches notary 0; the "
                "lineup comes into force at 2; a view suspends 2; the log reaches 1; commit at 2; "
                "the generation begins at 0; the election is won by 0; ",
                "a stale get");
}

TEST(LineupModel, AVoteEndsEarlierTerms) {
  expect_needed(Rule::kAVoteEndsEarlierTerms,
                "write at 0; a ballot begins at 1; a vote comes from 0; the log reaches 2; a "
                "lineup has 0 2; an empty round reaches 2; the lineup reaches notary 0; the "
                "election is won by 1; the lineup comes into force at 0; commit at 0; ",
                "a stale get");
}

TEST(LineupModel, ANotarysVoteEndsEarlierGenerations) {
  expect_needed(
      Rule::kANotarysVoteEndsEarlierGenerations,
      "a ballot begins at 0; a view suspends 0 1; a vote comes from 1; the generation begins at 2; "
      "the election is won by 0; a lineup has 0 1; the log reaches 1; a vote comes from notary 0; "
      "the lineup reaches notary 0; the election is won by 2; the lineup comes into force at 0; "
      "write at 0; the log reaches 1; a primary asks for 0 1 2; a view lists 0 1 2; commit at 0; ",
      "a holder lacks a write");
}

TEST(LineupModel, OnlyAPlayerLeads) {
  expect_needed(Rule::kOnlyAPlayerLeads,
                "write at 0; a view suspends 0; the generation begins at 1; a lineup has 0 2; the "
                "lineup reaches notary 0; the log reaches 2; the lineup comes into force at 0; a "
                "vote comes from notary 0; commit at 0; the election is won by 1; ",
                "a stale get");
}

TEST(LineupModel, NothingCommitsUntilALineupIsInForce) {
  expect_needed(Rule::kNothingCommitsUntilALineupIsInForce,
                "a lineup has 0 1; a view suspends 0; the generation begins at 1; a vote comes "
                "from 0; the election is won by 1; a view suspends 1; write at 1; the log reaches "
                "2; the generation begins at 2; a vote comes from notary 0; the players are asked "
                "for by 2; a view lists 0 1; commit at 1; ",
                "a holder lacks a write");
}

TEST(LineupModel, ADroppedMemberKeepsItsRowsUntilThen) {
  expect_needed(Rule::kADroppedMemberKeepsItsRowsUntilThen,
                "a lineup has 0 1; the lineup reaches notary 0; write at 0; the log reaches 1; the "
                "lineup comes into force at 0; commit at 0; a view suspends 0; the generation "
                "begins at 1; a vote comes from 2; the election is won by 1; a copy begins at 0; a "
                "view suspends 1; the generation begins at 2; a vote comes from notary 0; the "
                "players are asked for by 2; a view lists 0 1; ",
                "a holder lacks a write");
}

TEST(LineupModel, AListWithoutBallotsIsWholeOrRelisted) {
  expect_needed(Rule::kAListWithoutBallotsIsWholeOrRelisted,
                "write at 0; a lineup has 0 1; the lineup reaches notary 0; a view suspends 0 2; "
                "the log reaches 1; the generation begins at 1; the lineup comes into force at 0; "
                "commit at 0; a vote comes from notary 0; the election is won by 1; a primary asks "
                "for 0 1 2; a view lists 0 1 2; ",
                "a holder lacks a write");
}

TEST(LineupModel, APromotionNeedsAWholeLineup) {
  expect_needed(
      Rule::kAPromotionNeedsAWholeLineup,
      "a pledge comes from 1; a pledge comes from 2; write at 0; a lineup has 0 2; a primary asks "
      "for 1 2; the log reaches 2; a view lists 1 2; the lineup reaches notary 0; the generation "
      "begins at 1; the lineup comes into force at 0; commit at 0; ",
      "a stale get");
}

TEST(LineupModel, APromotionNeedsPledges) {
  expect_needed(
      Rule::kAPromotionNeedsPledges,
      "a ballot begins at 2; a copy begins at 3; the log reaches 3; a primary asks for 1 3; a vote "
      "comes from 1; a view lists 1 3; the generation begins at 1; the election is won by 2; write "
      "at 2; the log reaches 0; a lineup has 0 2; the lineup reaches notary 0; an empty round "
      "reaches 0; the lineup comes into force at 2; commit at 2; ",
      "a stale get");
}

TEST(LineupModel, LineupsEndWithTheirRoster) {
  expect_needed(Rule::kLineupsEndWithTheirRoster,
                "a ballot begins at 0; a vote comes from 1; the election is won by 0; a pledge "
                "comes from 1; a pledge comes from 2; the lineup comes into force at 0; a copy "
                "begins at 3; the log reaches 3; a primary asks for 0 1 3; a view lists 0 1 3; the "
                "generation begins at 0; write at 0; the log reaches 1; the log reaches 3; commit "
                "at 0; a view suspends 0 1; the generation begins at 3; a vote comes from notary "
                "0; the players are asked for by 3; a view lists 0 1 2; ",
                "a holder lacks a write");
}

}  // namespace
}  // namespace holdfast::core::models::lineups
