#include "testing/sim/search.h"

#include <gtest/gtest.h>

#include <sstream>

#include "testing/sim/faults/plan.h"

namespace holdfast::sim {
namespace {

TEST(Search, OverloadAloneSuspendsNoRankLeavesFewWritesUnknownAndEndsCalm) {
  const SearchResult result = search({.first = 1, .last = 100, .overload_alone = true, .jobs = 2});
  for (const auto& [seed, violation] : result.failures) {
    ADD_FAILURE() << "holdfast sim --overload-alone --seed " << seed << " --trace\n" << violation;
  }
}

// Puts of blocks fail on full links, and their callers do not repeat them.
TEST(Search, UploadsThatNoCallWaitsForDoNotProlongAnOverload) {
  for (const uint64_t seed : {258, 447}) {
    EXPECT_EQ(run_trial(seed, /*overload_alone=*/true).violation, "") << seed;
  }
}

// Bursts overflow a queue of 10 ms on links that are mostly idle.
TEST(Search, BurstsThatOverflowAShortQueueSuspendNoRank) {
  for (const uint64_t seed : {7394, 23489, 24471, 18473}) {
    const std::string violation = run_trial(seed, /*overload_alone=*/true).violation;
    EXPECT_EQ(violation.find("suspended"), std::string::npos) << seed << ": " << violation;
  }
}

// All links slow down, and a rank's heartbeats wait behind the pieces that it sends to a witness.
TEST(Search, ARankThatOneWitnessHearsIsNotSuspendedOnTheOthersWord) {
  EXPECT_EQ(run_trial(104440, /*overload_alone=*/true).violation, "");
}

TEST(Search, CodedSeedsLoseAndLeakNoFragment) {
  const SearchResult result =
      search({.first = kFirstCodedSeed, .last = kFirstCodedSeed + 99, .jobs = 2});
  for (const auto& [seed, violation] : result.failures) {
    ADD_FAILURE() << "holdfast sim --seed " << seed << " --trace\n" << violation;
  }
}

// The range's cut has a tail, and its primary has no memory at all.
TEST(Search, AFullRankSavesARangeThatDoesNotServe) {
  EXPECT_EQ(run_trial(3000000000001322).violation, "");
}

TEST(Search, ALeaverAndTheFloorDoNotWaitForEachOther) {
  const std::string violation = run_trial(1000000000000246).violation;
  ASSERT_TRUE(violation.empty() || violation.starts_with("usable: range")) << violation;
  GTEST_SKIP() << "Expected to fail with some seeds: bug 4041. It has shown: "
               << !violation.empty();
}

TEST(Search, BenchSeedsLoseNothingThoughMostHoldersDieDuringABench) {
  const SearchResult result =
      search({.first = kFirstBenchSeed, .last = kFirstBenchSeed + 99, .jobs = 2});
  EXPECT_EQ(result.failures, decltype(result.failures){});
  for (const char* path :
       {"(holders struck during a bench)", "(stopped clock)", "takeover_begun", "lead_taken_back",
        "candidate_was_benched", "lineup_listed", "bench_out_of_room", "roster_renewed"}) {
    EXPECT_TRUE(result.seeds_reaching.contains(path)) << "no seed reaches " << path;
  }
}

TEST(Search, WritesDoNotWaitForRoomThatIsNeverFreed) {
  const std::string violation = run_trial(5000000002009700).violation;
  ASSERT_TRUE(violation.empty() || violation.starts_with("usable: range")) << violation;
  GTEST_SKIP() << "Expected to fail with some seeds: bug 4301. It has shown: "
               << !violation.empty();
}

TEST(Search, ScarceSeedsReadAndSaveAllThatRunningRanksHave) {
  const SearchResult result =
      search({.first = kFirstScarceSeed, .last = kFirstScarceSeed + 299, .jobs = 2});
  EXPECT_EQ(result.failures, decltype(result.failures){});
  for (const char* path : {"(readable)", "(saved)", "(reset among faults)", "thin_list_asked"}) {
    EXPECT_TRUE(result.seeds_reaching.contains(path)) << "no seed reaches " << path;
  }
}

TEST(Search, FullSeedsStayWithinTheirBudgetsWhileSnapshotsAreSlow) {
  const SearchResult result =
      search({.first = kFirstFullSeed, .last = kFirstFullSeed + 49, .jobs = 2});
  EXPECT_EQ(result.failures, decltype(result.failures){});
  for (const char* path :
       {"(slowly saved)", "cut_given_up_for_room", "write_full", "fragment_refused"}) {
    EXPECT_TRUE(result.seeds_reaching.contains(path)) << "no seed reaches " << path;
  }
}

TEST(Search, AThinListThatLosesItsLogOnlyMembersKeepsItsReservesAndServes) {
  for (const uint64_t seed : {1004310, 1019510, 2093126}) {
    EXPECT_EQ(run_trial(kFirstScarceSeed + seed).violation, "") << seed;
  }
}

TEST(Search, TheQuickSeedsKeepEveryPromiseAndReachTheRarePaths) {
  const SearchResult result = search({.first = 1, .last = 1000, .jobs = 4});
  for (const auto& [seed, violation] : result.failures) {
    ADD_FAILURE() << "holdfast sim --seed " << seed << " --trace\n" << violation;
  }
  for (const char* path : {"accepted_change_adopted",
                           "accused_with_its_node",
                           "answer_without_memory",
                           "ballot_for_decided_view",
                           "ballot_outbid",
                           "chain_given_up",
                           "chain_shared_packets",
                           "copy_overtaken_by_log",
                           "copy_stopped",
                           "copy_while_too_few",
                           "dispute_settled",
                           "handed_over",
                           "join_superseded",
                           "answer_oversize",
                           "block_lost",
                           "block_offered_again",
                           "block_source_changed",
                           "block_too_late",
                           "block_was_here",
                           "block_write_dropped",
                           "block_write_withdrawn",
                           "call_not_started",
                           "hop_refused",
                           "learner_full",
                           "pieces_pulled_again",
                           "message_expired_in_queue",
                           "request_rerouted",
                           "listened_afresh",
                           "log_resent",
                           "lost_answer_reported",
                           "message_parked",
                           "old_generation_refused",
                           "reads_merged",
                           "recovery_without_council",
                           "replaced_process_told",
                           "settled_as_done",
                           "settled_as_never",
                           "slow_learner_dropped",
                           "stage_refused",
                           "suspect_seen_running",
                           "suspect_vouched_for",
                           "went_quiet",
                           "tail_inherited",
                           "tail_replaced",
                           "tail_truncated",
                           "thin_list_asked",
                           "value_restaged",
                           "view_gap",
                           "walk_asked_member",
                           "walk_given_up",
                           "walk_needs_round",
                           "walk_outdated",
                           "walks_gathered",
                           "write_full",
                           "write_repeated_after_commit",
                           "write_repeated_in_tail",
                           "write_stale",
                           "write_without_memory"}) {
    EXPECT_TRUE(result.seeds_reaching.contains(path)) << "no seed reaches " << path;
  }
  for (const char* phase : {"(overload among faults)", "(second life)", "(rolling restart)"}) {
    EXPECT_TRUE(result.seeds_reaching.contains(phase)) << "no seed reaches " << phase;
  }
  // The link policy's.
  for (const char* path :
       {"all_links_renewed", "busy_link_closed", "dial_backed_off", "dial_expired",
        "dial_overtaken", "dial_refused", "dial_renewed", "dial_unanswered",
        "dial_waited_for_budget", "dial_waited_for_socket", "dials_crossed", "idle_link_closed",
        "peer_dialed_again", "redial_for_waiting_messages", "replaced_link_closed",
        "silent_link_renewed", "spare_took_over", "stalled_link_given_up"}) {
    EXPECT_TRUE(result.seeds_reaching.contains(path)) << "no seed reaches " << path;
  }
}

TEST(Search, WritesDoNotWaitForRoomThatNeverComes) {
  for (const uint64_t seed : {320110045, 320150478, 320182882}) {
    EXPECT_EQ(run_trial(seed).violation, "") << seed;
  }
}

TEST(Search, AListBelowTheFloorKeepsNoPlaceForASilentRank) {
  EXPECT_EQ(run_trial(kFirstCombinedSeed + 1217529).violation, "");
}

TEST(Search, TheLastStrikeWaitsForANodeThatALateComplaintHasSuspended) {
  EXPECT_EQ(run_trial(kFirstCombinedSeed + 10032186).violation, "");
}

// LostUnderOverwrite scripts the race that this seed once reached.
TEST(Search, TheSeedThatLostABlockUnderItsOverwriteIsNoViolation) {
  EXPECT_EQ(run_trial(kFirstCombinedSeed + 10068433).violation, "");
}

// LostUnderOverwrite scripts this one too.
TEST(Search, TheSeedThatWentBackToALostBlockIsNoViolation) {
  EXPECT_EQ(run_trial(3681659).violation, "");
}

TEST(Search, RecoverMayWantItsFlagAfterOneThatNotedALowerFloor) {
  for (const uint64_t seed : {3660604, 3687361}) EXPECT_EQ(run_trial(seed).violation, "") << seed;
}

TEST(Search, TheDeathOfAHopThatWonARaceStopsNoCouncil) {
  EXPECT_EQ(run_trial(4020134).violation, "");
}

TEST(Search, CopiesMayTakeAsLongAsTheirRateNeeds) {
  for (const uint64_t seed : {3682653, 3688085}) EXPECT_EQ(run_trial(seed).violation, "") << seed;
}

TEST(Search, AFillThatEndsAsLeaversAreRestartedKeepsTheFloor) {
  for (const uint64_t seed :
       {kFirstCodedSeed + 398, kFirstCodedSeed + 560, kFirstCombinedSeed + 945}) {
    EXPECT_EQ(run_trial(seed).violation, "") << seed;
  }
}

TEST(Search, LateDrainsWritesAndMessagesAreNoViolation) {
  for (const uint64_t seed : {340002510, 322063011, 322013555, 320044137, 510183142, 520005695}) {
    EXPECT_EQ(run_trial(seed).violation, "") << seed;
  }
}

TEST(Search, ASeedReplaysExactly) {
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    EXPECT_EQ(run_trial(seed).digest, run_trial(seed).digest) << "seed " << seed;
  }
  EXPECT_NE(run_trial(1).digest, run_trial(2).digest);
}

TEST(Search, TracingChangesNothing) {
  std::ostringstream first;
  std::ostringstream second;
  EXPECT_EQ(run_trial(7, false, &first).digest, run_trial(7).digest);
  run_trial(7, false, &second);
  EXPECT_TRUE(first.str() == second.str());
  EXPECT_NE(first.str().find("Append {term={range=#"), std::string::npos);
}

}  // namespace
}  // namespace holdfast::sim
