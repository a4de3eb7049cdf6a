#include "tests/models/roster_model.h"

#include <gtest/gtest.h>

namespace holdfast::core::models::roster {
namespace {

// Enough of everything for each story below.
constexpr Bounds kRoomy{.writes = 3,
                        .elections = 5,
                        .views = 6,
                        .notes = 4,
                        .logs_given_up = 2,
                        .changes_floor = true,
                        .abandons_a_view = true};

// The floor is two. Members 0 to 2 hold the range, 0 leads, and 3 is a spare.
void expect_needed(Rule rule, std::string_view steps, std::string_view fault,
                   Bounds bounds = kRoomy) {
  EXPECT_EQ(check(bounds, Story{steps}, rule).counterexample, fault);
  EXPECT_EQ(check(bounds, Story{steps}).counterexample, "");
}

TEST(RosterModel, NoShortHistoryLosesAWriteOrGivesAWrongAnswer) {
  EXPECT_EQ(check({.elections = 1, .views = 1, .logs_given_up = 1}, EveryState{}).counterexample,
            "");
}

TEST(RosterModel, NorDoLongRandomOnes) {
  EXPECT_EQ(check(kRoomy, RandomRuns{20'000}).counterexample, "");
}

TEST(RosterModel, NorDoTheyWithFiveHoldersAndAFloorOfThree) {
  Bounds bounds = kRoomy;
  bounds.holders = 5;
  bounds.floor = 3;
  EXPECT_EQ(check(bounds, RandomRuns{5'000}).counterexample, "");
}

TEST(RosterModel, BothSearchesFindAMissingRule) {
  EXPECT_NE(check({}, EveryState{}, Rule::kANewListIsLevel).counterexample, "");
  EXPECT_NE(check(kRoomy, RandomRuns{20'000}, Rule::kANewListIsLevel).counterexample, "");
}

TEST(RosterModel, DroppedMembersKeepTheirLogs) {
  expect_needed(Rule::kDroppedMembersKeepTheirLogs,
                "write at 0; the log reaches 2; a note names 1 2; a view suspends 2; ",
                "a write has too few copies");
}

TEST(RosterModel, ElectionsCountTheWholeRoster) {
  expect_needed(
      Rule::kElectionsCountTheWholeRoster,
      "write at 0; the log reaches 2; a note names 1 2; a view suspends 2; the roster elects 1; ",
      "a stale get");
}

TEST(RosterModel, NotesVouchOnlyForListedMembers) {
  Bounds bounds = kRoomy;
  bounds.holders = 4;
  expect_needed(Rule::kNotesVouchOnlyForListedMembers,
                "a view suspends 3; the roster elects 0; write at 0; the log reaches 1; a note "
                "names 1 2; the notaries elect 2; ",
                "a stale get", bounds);
}

TEST(RosterModel, ANewListIsLevel) {
  expect_needed(Rule::kANewListIsLevel,
                "write at 0; the log reaches 1; a note names 1 2; a petition asks for 1 2; a view "
                "lists 1 2; ",
                "a write has too few copies");
}

TEST(RosterModel, RoundsWaitForAListThatWasAskedFor) {
  expect_needed(Rule::kRoundsWaitForAListThatWasAskedFor,
                "a petition asks for 1 2; write at 0; the log reaches 1; a note names 1 2; a view "
                "lists 1 2; ",
                "a write has too few copies");
}

TEST(RosterModel, NoBallotStartsOnceAListIsAskedFor) {
  expect_needed(Rule::kNoBallotStartsOnceAListIsAskedFor,
                "a petition asks for 1 2; the roster elects 1; write at 1; the log reaches 0; a "
                "note names 0 2; a view lists 1 2; ",
                "a write has too few copies");
}

TEST(RosterModel, APromotionLapsesWithItsGeneration) {
  expect_needed(Rule::kAPromotionLapsesWithItsGeneration,
                "a petition asks for 1 2; a view suspends 2; the roster elects 0; write at 0; the "
                "log reaches 1; a view lists 1 2; ",
                "a write has too few copies");
}

TEST(RosterModel, DroppedMembersBecomeReserves) {
  expect_needed(Rule::kDroppedMembersBecomeReserves,
                "write at 0; the log reaches 2; a note names 1 2; a view suspends 2; the roster "
                "elects 0; a fill joins 3; a petition asks for 0 3; a view lists 0 3; ",
                "a write has too few copies");
}

TEST(RosterModel, AReserveProvesItsLog) {
  expect_needed(Rule::kAReserveProvesItsLog,
                "write at 0; the log reaches 1; a note names 1 2; a fill joins 3; a petition asks "
                "for 1 3; a view lists 1 3; the roster elects 3; the missed writes reach 2; ",
                "a member is counted for rows that it lacks");
}

TEST(RosterModel, AReserveKeepsItsRows) {
  expect_needed(Rule::kAReserveKeepsItsRows,
                "write at 0; the log reaches 1; a note names 1 2; a fill joins 3; a petition asks "
                "for 0 3; a view lists 0 3; the roster elects 0; write at 0; the log reaches 3; a "
                "copy takes the log from 1; ",
                "a write has too few copies");
}

TEST(RosterModel, OnlyALogThatLacksACommitIsGivenUp) {
  expect_needed(Rule::kOnlyALogThatLacksACommitIsGivenUp,
                "write at 0; the log reaches 1; a note names 1 2; a copy takes the log from 1; ",
                "a write has too few copies");
}

TEST(RosterModel, NobodyIsBenchedBesideAFiller) {
  expect_needed(Rule::kNobodyIsBenchedBesideAFiller,
                "write at 0; the log reaches 1; the log reaches 2; a fill joins 3; a petition asks "
                "for 1 2 3; a view lists 1 2 3; the roster elects 2; write at 2; the log reaches "
                "3; a note names 1 3; a copy takes the log from 1; ",
                "a write has too few copies");
}

TEST(RosterModel, ARosterKeepsItsFloor) {
  expect_needed(Rule::kARosterKeepsItsFloor,
                "a view lowers the floor; a view raises the floor; the roster elects 0; the "
                "notaries elect 1; write at 1; a note names 0 2; ",
                "a stale get");
}

TEST(RosterModel, RestartsWaitWhileAQuorumIsSilent) {
  expect_needed(Rule::kRestartsWaitWhileAQuorumIsSilent,
                "write at 0; the log reaches 2; a note names 1 2; a view suspends 0 2; ",
                "restarts may replace the last copy of a write");
}

TEST(RosterModel, NotesOfAnAbandonedViewVouchForNobody) {
  expect_needed(
      Rule::kNotesOfAnAbandonedViewVouchForNobody,
      "write at 0; the log reaches 1; a note names 1 2; a view suspends 2; the notaries elect 0; a "
      "note names 1; a recovery abandons the view and 0; the notaries elect 2; ",
      "a stale get");
}

}  // namespace
}  // namespace holdfast::core::models::roster
