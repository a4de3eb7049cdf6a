#include "tests/models/ballot_model.h"

#include <gtest/gtest.h>

namespace holdfast::core::models::ballots {
namespace {

constexpr Bounds kOneNotary{.notaries = 1, .note_takers = 1, .writes = 2, .notes = 2};
constexpr Bounds kFullSize{
    .holders = 5, .quorum = 3, .notaries = 5, .note_takers = 4, .writes = 3, .notes = 4};

// Members 0 to 2 hold the range, two make a quorum, and 0 leads.
void expect_needed(Rule rule, std::string_view steps, std::string_view fault) {
  EXPECT_EQ(check(kOneNotary, Story{steps}, rule).counterexample, fault);
  EXPECT_EQ(check(kOneNotary, Story{steps}).counterexample, "");
}

TEST(BallotModel, NoHistoryOfThreeHoldersLosesAWriteOrGivesAWrongAnswer) {
  EXPECT_EQ(check({}, EveryState{}).counterexample, "");
}

TEST(BallotModel, NorDoRandomOnesAtFullSize) {
  EXPECT_EQ(check(kFullSize, RandomRuns{10'000}).counterexample, "");
}

TEST(BallotModel, BothSearchesFindAMissingRule) {
  const Rule rule = Rule::kACandidateAdoptsTheBestLog;
  EXPECT_NE(check({}, EveryState{}, rule).counterexample, "");
  EXPECT_NE(check(kFullSize, RandomRuns{10'000}, rule).counterexample, "");
}

TEST(BallotModel, AFollowerIsSkippedOnceTheNotariesHaveItsName) {
  expect_needed(Rule::kAFollowerIsSkippedOnceTheNotariesHaveItsName,
                "a note names 1 2; a view leaves only 1; the survivor reads a notary; write at 1; "
                "commit at 1; ",
                "a stale get");
}

TEST(BallotModel, ASurvivorSealsTheNotariesThatItReads) {
  expect_needed(Rule::kASurvivorSealsTheNotariesThatItReads,
                "a note names 1 2; a view leaves only 1; the survivor reads a notary; write at 1; "
                "commit at 1; a notary takes note 1; ",
                "a stale get");
}

TEST(BallotModel, ACandidateAdoptsTheBestLog) {
  expect_needed(Rule::kACandidateAdoptsTheBestLog,
                "write at 0; an entry reaches 1; a note names 1 2; a notary takes note 1; commit "
                "at 0; a ballot begins at 2; a vote comes from 1; the election is won by 2; ",
                "a stale get");
}

TEST(BallotModel, LogsCompareByBallotAndThenByLength) {
  expect_needed(Rule::kLogsCompareByBallotAndThenByLength,
                "write at 0; a ballot begins at 1; a vote comes from 2; the election is won by 1; "
                "write at 1; an entry reaches 2; a note names 0 2; a higher ballot begins at 0; a "
                "vote comes from 2; the election is won by 0; an entry reaches 2; a notary takes "
                "note 1; commit at 1; an entry reaches 1; commit at 0; ",
                "two writes in one place");
}

TEST(BallotModel, ABallotIsAcceptedWithAllOfItsInheritedLog) {
  expect_needed(
      Rule::kABallotIsAcceptedWithAllOfItsInheritedLog,
      "write at 0; an entry reaches 1; a note names 1 2; a notary takes note 1; commit at 0; a "
      "ballot begins at 1; a vote comes from 2; the election is won by 1; a round reaches 2; a "
      "higher ballot begins at 2; a vote comes from 0; the election is won by 2; ",
      "a stale get");
}

TEST(BallotModel, ANameIsClearedOnceItsFollowerIsLevel) {
  expect_needed(
      Rule::kANameIsClearedOnceItsFollowerIsLevel,
      "write at 0; an entry reaches 1; a note names 1 2; a notary takes note 1; commit at 0; a "
      "note names 1; a notary takes note 2; a view leaves only 2; the survivor reads a notary; ",
      "a stale get");
}

TEST(BallotModel, ANewBallotNamesEveryFollower) {
  expect_needed(
      Rule::kANewBallotNamesEveryFollower,
      "write at 0; an entry reaches 1; a note names 1 2; a notary takes note 1; commit at 0; a "
      "ballot begins at 1; a vote comes from 2; the election is won by 1; a note names 0; a notary "
      "takes note 2; a view leaves only 2; the survivor reads a notary; ",
      "a stale get");
}

TEST(BallotModel, SkippingEndsWhenTheNameIsLeftOut) {
  expect_needed(Rule::kSkippingEndsWhenTheNameIsLeftOut,
                "a round reaches 1; write at 0; an entry reaches 2; a note names 1 2; a notary "
                "takes note 1; a note names 2; commit at 0; a notary takes note 2; a view leaves "
                "only 1; the survivor reads a notary; ",
                "a stale get");
}

TEST(BallotModel, NotariesKeepTheHighestNote) {
  expect_needed(Rule::kNotariesKeepTheHighestNote,
                "a note names 2; a note names 1 2; a notary takes note 2; a notary takes note 1; a "
                "view leaves only 1; the survivor reads a notary; write at 1; commit at 1; ",
                "a stale get");
}

TEST(BallotModel, TheCommitPointProvesNoMatch) {
  expect_needed(Rule::kTheCommitPointProvesNoMatch,
                "write at 0; a ballot begins at 1; a vote comes from 2; the election is won by 1; "
                "write at 1; an entry reaches 2; a note names 0 2; a notary takes note 1; commit "
                "at 1; a round reaches 0; a note names 2; a view leaves only 0; a notary takes "
                "note 2; the survivor reads a notary; commit at 0; ",
                "two writes in one place");
}

TEST(BallotModel, AnElectionHearsFromEveryQuorum) {
  expect_needed(Rule::kAnElectionHearsFromEveryQuorum,
                "write at 0; an entry reaches 1; a note names 1 2; a notary takes note 1; commit "
                "at 0; a ballot begins at 2; the election is won by 2; ",
                "a stale get");
}

TEST(BallotModel, ARoundNeedsAQuorum) {
  expect_needed(Rule::kARoundNeedsAQuorum,
                "write at 0; a note names 1 2; a notary takes note 1; commit at 0; a ballot begins "
                "at 1; a vote comes from 2; the election is won by 1; ",
                "a stale get");
}

}  // namespace
}  // namespace holdfast::core::models::ballots
