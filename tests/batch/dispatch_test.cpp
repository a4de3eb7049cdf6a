#include "command/batch/dispatch.h"

#include <gmock/gmock.h>

#include "command/batch/mute_nodes.h"
#include "command/batch/slurm.h"

namespace holdfast::tools {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

// Four nodes of two ranks, and the spare "s". All answer, and the store runs.
class Dispatch : public testing::Test {
 protected:
  void start(uint32_t members = 0) {
    roster = first_roster(
        {{"a", {0, 1}}, {"b", {2, 3}}, {"c", {4, 5}}, {"d", {6, 7}}, {"s", {8, 9}}}, 1, members);
    for (const char* node : {"a", "b", "c", "d", "s"})
      evidence.nodes[node] = NodeHealth::kAnswering;
  }
  void exit_ranks(std::initializer_list<uint32_t> ranks, uint32_t code = 0, uint32_t moves = 0) {
    for (const uint32_t rank : ranks) evidence.exit_codes[{false, rank, moves}] = code;
  }
  std::vector<std::string> decide() { return dispatch(roster, evidence); }

  Roster roster;
  Evidence evidence{.store = {.is_running = true}};
};

TEST_F(Dispatch, ANodeIsReplacedOnlyOnceItIsLongSilentAndTheStoreAgrees) {
  start();
  evidence.nodes["b"] = NodeHealth::kSilent;
  EXPECT_THAT(decide(), IsEmpty()) << "its file system may hang while its ranks run";
  evidence.nodes["b"] = NodeHealth::kQuiet;
  evidence.store.down = {2, 3};
  EXPECT_THAT(decide(), IsEmpty()) << "it may be paused";
  evidence.nodes["b"] = NodeHealth::kSilent;
  EXPECT_THAT(decide(), ElementsAre("node b is lost; restarting ranks 2 to 3 on s"));
  EXPECT_THAT(roster.spares, IsEmpty());
}

TEST_F(Dispatch, ASpareThatIsCutOffMustEndItsRanksBeforeTheyCanShutTheNextOut) {
  start();
  roster.slots[1].moves = 1;
  evidence.nodes["b"] = NodeHealth::kSilent;
  evidence.cut_off_spares = {"b"};
  evidence.store.down = evidence.store.dead = evidence.store.absent = {2, 3};
  EXPECT_THAT(decide(), ElementsAre("node b is lost; restarting ranks 2 to 3 on s"));
  EXPECT_THAT(roster.evicted, ElementsAre("b"));
}

TEST_F(Dispatch, ARescuedRunEndsWithTheCodesOfTheLastProcesses) {
  start();
  exit_ranks({2});
  exit_ranks({3}, 137);
  evidence.nodes["b"] = NodeHealth::kGone;
  decide();
  EXPECT_THAT(roster.slots[1].done, ElementsAre(2));
  exit_ranks({0, 1, 4, 5, 6, 7});
  decide();
  EXPECT_EQ(roster.exit_code, std::nullopt);
  exit_ranks({3}, 0, 1);
  decide();
  EXPECT_EQ(roster.exit_code, 0);
}

TEST_F(Dispatch, OnlyARestartThatJoinedIsWaitedForOnceTheStoreHasFinished) {
  start();
  evidence.nodes["b"] = NodeHealth::kGone;
  decide();
  exit_ranks({0, 1, 4, 5, 6, 7});
  evidence.store = {.has_finished = true, .restarted = {3}};
  decide();
  EXPECT_EQ(roster.exit_code, std::nullopt);
  exit_ranks({3}, 5, 1);
  decide();
  EXPECT_EQ(roster.exit_code, 5);
}

TEST_F(Dispatch, ARankThatFailsOnItsSpareBeforeItJoinsFailsTheJob) {
  start();
  evidence.nodes["b"] = NodeHealth::kGone;
  decide();
  exit_ranks({0, 1, 4, 5, 6, 7});
  exit_ranks({3}, 5, 1);
  evidence.store = {.has_finished = true};
  decide();
  EXPECT_EQ(roster.exit_code, 5);
}

TEST_F(Dispatch, AFailureOnALostNodeCountsIfASpareWasLeftUnused) {
  start();
  evidence.nodes["b"] = NodeHealth::kGone;
  exit_ranks({0, 1, 2, 4, 5, 6, 7});
  exit_ranks({3}, 1);
  evidence.store = {.has_finished = true};
  decide();
  EXPECT_EQ(roster.exit_code, 1);
}

TEST_F(Dispatch, ALostRankWithNoSpareRequeuesOrFailsAJobThatNeedsIt) {
  start();
  roster.spares.clear();
  evidence.nodes["b"] = NodeHealth::kGone;
  decide();
  EXPECT_FALSE(roster.needs_nodes);
  evidence.may_requeue = true;
  decide();
  EXPECT_TRUE(roster.needs_nodes);
  exit_ranks({0, 1, 4, 5, 6, 7});
  evidence.store = {.has_finished = true};
  decide();
  EXPECT_EQ(roster.exit_code, 0);
  evidence.needs_every_rank = true;
  decide();
  EXPECT_EQ(roster.exit_code, 1);
}

TEST_F(Dispatch, EveryMemberGoesBackWithAStoreThatHasResumedFromASnapshot) {
  start(2);
  evidence.store.launch = 7;
  evidence.exit_codes[{true, 0, 0}] = 0;
  evidence.rounds_since_failure[0] = 100;
  decide();
  EXPECT_EQ(roster.members[0].exit_code, 0);
  evidence.store.launch = 8;
  decide();
  EXPECT_THAT(roster.members, ElementsAre(MemberRun{1}, MemberRun{1}));
}

TEST_F(Dispatch, ADeadStoreThatLacksANodeAndASpareIsRequeuedOrFails) {
  start();
  roster.spares.clear();
  evidence.nodes["d"] = NodeHealth::kSilent;
  evidence.store = {.is_unreachable = true, .waiting = {0, 1, 2, 3, 4}};
  evidence.may_requeue = true;
  decide();
  EXPECT_FALSE(roster.needs_nodes) << "rank 5 may still have data";
  evidence.store.waiting.insert(5);
  decide();
  EXPECT_TRUE(roster.needs_nodes);
  evidence.may_requeue = false;
  decide();
  EXPECT_EQ(roster.exit_code, std::nullopt) << "the node may return";
  evidence.nodes["d"] = NodeHealth::kGone;
  decide();
  EXPECT_EQ(roster.exit_code, 1);
}

TEST_F(Dispatch, ALostNodesFinishedRanksRunAgainOnlyForAStoreThatHasDied) {
  start();
  exit_ranks({6, 7});
  evidence.nodes["d"] = NodeHealth::kGone;
  EXPECT_THAT(decide(), IsEmpty());
  evidence.store = {.is_unreachable = true, .waiting = {0, 1, 2, 3, 4}};
  EXPECT_THAT(decide(), IsEmpty()) << "rank 5 may still have data";
  evidence.store.waiting.insert(5);
  EXPECT_THAT(decide(), ElementsAre("node d is lost; restarting ranks 6 to 7 on s"));
  EXPECT_THAT(roster.slots[3].done, IsEmpty());
}

TEST_F(Dispatch, ADeadStoreNeedsTheFinishedRanksOfANodeThatWasStillAtWork) {
  start();
  exit_ranks({7});
  evidence.nodes["d"] = NodeHealth::kGone;
  evidence.store = {.is_unreachable = true, .waiting = {0, 1, 2, 3, 4, 5}};
  EXPECT_THAT(decide(), ElementsAre("node d is lost; restarting ranks 6 to 7 on s"));
  EXPECT_THAT(roster.slots[3].done, IsEmpty());
}

TEST_F(Dispatch, MembersWaitForTheirStoreToLoadItsSnapshot) {
  start(2);
  evidence.store = {.is_running = true, .is_loading = true, .launch = 7};
  decide();
  EXPECT_EQ(roster.launch, 0);
  evidence.store.is_loading = false;
  decide();
  EXPECT_EQ(roster.launch, 7);
}

TEST_F(Dispatch, AMemberThatAResumingStoreTurnsAwayIsRestartedOnlyOnceThatHasLoaded) {
  start(2);
  evidence.store.launch = 7;
  decide();
  evidence.store = {.is_running = true, .is_loading = true, .launch = 8};
  evidence.exit_codes[{true, 1, 0}] = 1;
  evidence.rounds_since_failure[1] = 100;
  EXPECT_THAT(decide(), IsEmpty());
  evidence.store.is_loading = false;
  decide();
  EXPECT_THAT(roster.members, testing::Each(MemberRun{.attempt = 1}));
}

TEST_F(Dispatch, AMemberIsNotDoneIfItExitsWithZeroAsItsNodeIsLost) {
  start(2);
  evidence.exit_codes[{true, 1, 0}] = 0;
  evidence.rounds_since_failure[1] = 100;
  evidence.nodes["d"] = NodeHealth::kQuiet;
  decide();
  evidence.nodes["d"] = NodeHealth::kGone;
  decide();
  EXPECT_THAT(roster.members, ElementsAre(MemberRun{}, MemberRun{.attempt = 1}));
}

TEST_F(Dispatch, AMoveEndsNoRankOfARunningStore) {
  start();
  evidence.nodes["b"] = NodeHealth::kSilent;
  evidence.store.down = evidence.store.silent = {2, 3};
  EXPECT_THAT(decide(), ElementsAre("node b is lost; restarting ranks 2 to 3 on s"));
  EXPECT_THAT(roster.evicted, IsEmpty());

  evidence.nodes["b"] = NodeHealth::kAnswering;
  evidence.store.is_unreachable = true;
  evidence.nodes["s"] = NodeHealth::kGone;
  decide();
  EXPECT_EQ(roster.slots[1].node, "s") << "to use b as a spare would end its old ranks";
  roster.evicted = {"b"};
  decide();
  EXPECT_EQ(roster.slots[1].node, "b");
}

TEST_F(Dispatch, TheStoreIsKeptOpenForARankThatASpareWillRun) {
  start();
  evidence.store = {.is_running = true, .down = {2, 3}, .silent = {2, 3}, .absent = {3}};
  decide();
  EXPECT_THAT(roster.awaited, ElementsAre(3));
  evidence.nodes["b"] = NodeHealth::kSilent;
  decide();
  EXPECT_THAT(roster.spares, IsEmpty());
  EXPECT_THAT(roster.awaited, ElementsAre(3));
  exit_ranks({0, 1, 4, 5, 6, 7});
  evidence.store = {.has_finished = true};
  decide();
  EXPECT_EQ(roster.exit_code, 1) << "the store has closed without it after all";
}

TEST_F(Dispatch, ANodeThatIsLostAfterTheStoreHasClosedFailsTheJobIfASpareIsIdle) {
  start();
  exit_ranks({0, 1, 2, 4, 5, 6, 7});
  evidence.store = {.has_finished = true};
  evidence.nodes["b"] = NodeHealth::kSilent;
  EXPECT_THAT(decide(), testing::Contains(testing::EndsWith("finish rank 3")));
  EXPECT_EQ(roster.exit_code, 1);
}

TEST_F(Dispatch, MembersFailIfTheirStoreNeverStarts) {
  start(2);
  evidence.store = {};
  exit_ranks({0, 1, 2, 3, 4, 5, 6, 7}, 1);
  decide();
  EXPECT_EQ(roster.exit_code, 1);
}

TEST_F(Dispatch, ALostNodeThatNoSpareReplacedMayComeBack) {
  start();
  evidence.nodes["s"] = evidence.nodes["c"] = NodeHealth::kSilent;
  evidence.store.down = {4, 5};
  EXPECT_THAT(decide(), ElementsAre("node c is lost with ranks 4 to 5, and no spare is ready"));
  EXPECT_THAT(decide(), IsEmpty());
  evidence.nodes["c"] = NodeHealth::kAnswering;
  exit_ranks({0, 1, 2, 3, 6, 7});
  EXPECT_THAT(decide(), ElementsAre("node c is back"));
  EXPECT_EQ(roster.exit_code, std::nullopt);
}

TEST_F(Dispatch, AMemberThatFailsWithItsNodeWaitsForTheSpareAndIsNotBlamed) {
  start(2);
  evidence.exit_codes[{true, 1, 0}] = 137;
  evidence.rounds_since_failure[1] = 100;
  evidence.nodes["d"] = NodeHealth::kUnsure;
  EXPECT_THAT(decide(), IsEmpty());
  evidence.nodes["d"] = NodeHealth::kGone;
  decide();
  EXPECT_THAT(roster.members, ElementsAre(MemberRun{}, MemberRun{.attempt = 1}));
}

TEST_F(Dispatch, AMemberThatKeepsFailingIsGivenUp) {
  start(2);
  evidence.rounds_since_failure[0] = 100;
  for (uint32_t attempt = 0; attempt <= kMostMemberFailures; ++attempt) {
    ASSERT_EQ(roster.members[0], (MemberRun{attempt, attempt}));
    evidence.exit_codes[{true, 0, attempt}] = 9;
    decide();
  }
  EXPECT_EQ(roster.members[0].exit_code, 9);
}

TEST_F(Dispatch, AMemberWithNoSpareLeftWaitsForARequeueOrFails) {
  start(2);
  evidence.nodes["a"] = evidence.nodes["c"] = NodeHealth::kGone;
  evidence.may_requeue = true;
  decide();
  EXPECT_TRUE(roster.needs_nodes);
  EXPECT_EQ(roster.members[1].exit_code, std::nullopt);
  evidence.may_requeue = false;
  decide();
  EXPECT_EQ(roster.members[1].exit_code, 1);
}

TEST_F(Dispatch, WithoutTheStepManagerOnlyARequeueRestartsAMember) {
  start(2);
  evidence.can_start_steps = false;
  evidence.may_requeue = true;
  decide();
  EXPECT_FALSE(roster.needs_nodes) << "members that run need no step";
  evidence.nodes["a"] = NodeHealth::kGone;
  decide();
  EXPECT_TRUE(roster.needs_nodes);
  EXPECT_THAT(roster.spares, ElementsAre("s"));
  evidence.nodes["a"] = NodeHealth::kAnswering;
  evidence.exit_codes[{true, 1, 0}] = 1;
  decide();
  EXPECT_TRUE(roster.needs_nodes);
  EXPECT_THAT(roster.members, ElementsAre(MemberRun{}, MemberRun{}));
}

TEST_F(Dispatch, AFailedMemberWaitsWhileTheStepManagerIsInDoubt) {
  start(2);
  evidence.may_lose_steps = true;
  evidence.exit_codes[{true, 1, 0}] = 1;
  evidence.rounds_since_failure[1] = 100;
  EXPECT_THAT(decide(), IsEmpty());
  evidence.may_lose_steps = false;
  EXPECT_THAT(decide(), ElementsAre("member 1 failed with code 1; restarting it"));
}

TEST_F(Dispatch, AMemberRestartsIfOneNodeHasMovedWhileAnotherWasLostAndReturns) {
  start(2);
  roster.spares.emplace_back("t");
  evidence.nodes["t"] = NodeHealth::kUnsure;
  evidence.nodes["c"] = evidence.nodes["d"] = NodeHealth::kSilent;
  evidence.store.down = {4, 5, 6, 7};
  decide();
  ASSERT_EQ(roster.slots[2].node, "s");
  evidence.nodes["d"] = NodeHealth::kAnswering;
  EXPECT_THAT(decide(), ElementsAre("node d is back", "restarting member 1"));
}

TEST_F(Dispatch, AMemberThatHasLostItsFirstNodeForGoodIsKilledFromAnother) {
  start(2);
  evidence.store.launch = 7;
  roster.spares.clear();
  evidence.nodes["c"] = NodeHealth::kGone;
  decide();
  EXPECT_TRUE(roster.members[1].must_be_killed);
  EXPECT_EQ(roster.head_of(1), "d");
}

TEST_F(Dispatch, MembersAreEndedOnceEveryServerHasEndedWithoutAClose) {
  start(2);
  evidence.store.launch = 7;
  decide();
  evidence.store = {.is_unreachable = true, .launch = 7};
  exit_ranks({0, 1, 2, 3, 4, 5}, 1);
  EXPECT_THAT(decide(), IsEmpty()) << "the last may yet bring the others back";
  exit_ranks({6, 7}, 1);
  evidence.store.has_finished = true;
  EXPECT_THAT(decide(), IsEmpty()) << "members may work on after a close";
  evidence.store.has_finished = false;
  EXPECT_THAT(decide(), testing::SizeIs(2));
  evidence.exit_codes[killer_of(0, 0)] = evidence.exit_codes[killer_of(1, 0)] = 0;
  decide();
  EXPECT_EQ(roster.exit_code, 1);
}

TEST_F(Dispatch, NoSpareTakesThePlaceOfANodeThatCannotBeDrained) {
  start(2);
  evidence.nodes["d"] = NodeHealth::kSilent;
  evidence.stuck_nodes = {"d"};
  EXPECT_THAT(decide(), ElementsAre("node d is lost with ranks 6 to 7, and it cannot be drained",
                                    "member 1 cannot go on without its node"));
}

TEST_F(Dispatch, ANodeIsMuteOnlyForTheRoundsInWhichMostOthersReport) {
  start(2);
  evidence.period = 1s;
  MuteNodes nodes;
  for (const char* node : {"b", "c", "d"}) evidence.nodes[node] = NodeHealth::kSilent;
  for (int round = 0; round < 100; ++round) {
    ASSERT_THAT(nodes.count_round(roster, evidence, 5s), IsEmpty());
  }
  evidence.nodes["b"] = evidence.nodes["c"] = NodeHealth::kAnswering;
  for (int round = 1; round < 5; ++round) {
    ASSERT_THAT(nodes.count_round(roster, evidence, 5s), IsEmpty()) << "it may come back last";
  }
  EXPECT_THAT(nodes.count_round(roster, evidence, 5s), ElementsAre(&roster.slots[3]));
  evidence.store.down = {6, 7};
  EXPECT_THAT(nodes.count_round(roster, evidence, 5s), IsEmpty()) << "it is simply lost";
}

// Two members, which are hung after ten rounds.
class WatchedMembers : public Dispatch {
 protected:
  WatchedMembers() {
    start(2);
    evidence.period = 1s;
    evidence.hung_after = 10s;
    evidence.members = {{0, {.has_progressed = true}}, {1, {}}};
  }
  std::vector<std::string> decide_for(int rounds) {
    std::vector<std::string> all;
    while (rounds-- > 0) std::ranges::copy(decide(), std::back_inserter(all));
    return all;
  }
  void fail_from(int64_t step) {
    evidence.members[1].step = step;
    evidence.exit_codes[{true, 1, roster.members[1].attempt}] = 9;
    evidence.rounds_since_failure[1] = 100;
    decide();
  }
};

TEST_F(WatchedMembers, AWaitExcusesOneUnlessAProcessIsStopped) {
  evidence.members[1].has_waited = true;
  EXPECT_THAT(decide_for(100), IsEmpty());
  evidence.members[1].stopped = "process 7 on d";
  EXPECT_THAT(decide_for(10), IsEmpty());
  EXPECT_THAT(decide(),
              ElementsAre("member 1 is hung, as it has made no progress for 10 s, and its "
                          "process 7 on d does not run; restarting it"));
  EXPECT_THAT(decide_for(10), IsEmpty()) << "the next attempt has its own time";
}

TEST_F(WatchedMembers, NoneIsBlamedForItsNodeOrTheStore) {
  evidence.nodes["d"] = NodeHealth::kQuiet;
  EXPECT_THAT(decide_for(100), IsEmpty());
  evidence.nodes["d"] = NodeHealth::kAnswering;
  evidence.store.is_unreachable = true;
  EXPECT_THAT(decide_for(100), IsEmpty());
  evidence.store.is_unreachable = false;
  evidence.members.erase(1);
  evidence.may_delay_steps = true;
  EXPECT_THAT(decide_for(100), IsEmpty());
  evidence.may_delay_steps = false;
  EXPECT_THAT(decide_for(11), ElementsAre(testing::HasSubstr("has not attached")));
}

TEST_F(WatchedMembers, AFailureOnANodeThatTheStoreDoesNotHearWaitsAndDoesNotCount) {
  evidence.store.down = evidence.store.silent = {6, 7};
  EXPECT_THAT(decide_for(100), IsEmpty());
  fail_from(1);
  EXPECT_THAT(decide_for(1000), IsEmpty());
  evidence.store.down = evidence.store.silent = {};
  decide();
  EXPECT_EQ(roster.members[1].attempt, 1);
  EXPECT_EQ(roster.members[1].failures, 0);
  fail_from(1);
  EXPECT_EQ(roster.members[1].failures, 1);
}

TEST_F(WatchedMembers, AStoreThatStaysDownExcusesFailuresOnlyForFiveMinutes) {
  evidence.store.is_unreachable = true;
  fail_from(1);
  EXPECT_THAT(decide_for(299), IsEmpty());
  decide();
  EXPECT_EQ(roster.members[1].failures, 0);
  for (uint32_t tries = 0; tries <= kMostMemberFailures; ++tries) fail_from(1);
  EXPECT_EQ(roster.members[1].exit_code, 9);
}

TEST_F(WatchedMembers, OnlyAHigherStepForgivesFailures) {
  for (int64_t step = 1; step <= 10; ++step) fail_from(step);
  EXPECT_EQ(roster.members[1].failures, 1);
  fail_from(9);
  fail_from(10);
  EXPECT_EQ(roster.members[1].exit_code, std::nullopt);
  fail_from(10);
  EXPECT_EQ(roster.members[1].exit_code, 9);
}

TEST_F(WatchedMembers, ThoseThatOnlyWaitAreEndedOnceAnotherIsGivenUp) {
  for (uint32_t tries = 0; tries <= kMostMemberFailures; ++tries) fail_from(1);
  evidence.members[0].has_waited = true;
  EXPECT_THAT(decide_for(100), IsEmpty()) << "it still makes progress";
  evidence.members[0].has_progressed = false;
  EXPECT_THAT(decide_for(10), IsEmpty());
  EXPECT_THAT(decide(), ElementsAre(testing::StartsWith("ending the member 0")));
  EXPECT_TRUE(roster.members[0].must_be_killed);
  exit_ranks({0, 1, 2, 3, 4, 5, 6, 7});
  EXPECT_THAT(decide(), IsEmpty()) << "member 0 has yet to be killed";
  evidence.exit_codes[killer_of(0, 0)] = 0;
  EXPECT_THAT(decide(), ElementsAre(testing::StartsWith("the job fails, as member 1")));
  EXPECT_EQ(roster.exit_code, 9);
}

TEST(ShareNodes, GivesWhatIsNamedAndSharesTheRest) {
  EXPECT_THAT(share_nodes(10, 1, {0, 0, 3}), ElementsAre(3, 3, 3));
  EXPECT_THROW(share_nodes(9, 1, {0, 0, 3}), std::invalid_argument);
  EXPECT_THROW(share_nodes(4, 1, {0, 3}), std::invalid_argument);
  EXPECT_THROW(share_nodes(6, 1, {1, 3}), std::invalid_argument);
  EXPECT_EQ(nodes_left_over(8, {0, 0, 3}), 1);
}

TEST(FirstRoster, RefusesShapesThatCannotWork) {
  EXPECT_THROW(first_roster({{"a", {0}}}, 1, 0), std::invalid_argument);
  EXPECT_THROW(first_roster({{"a", {0}}, {"b", {1}}, {"c", {2}}}, 0, 2), std::invalid_argument);
}

TEST(SlurmOutput, GivesTimesNodesAndTheReasonForAnEnd) {
  const JobStatus running =
      parse_status("squeue: warning\n2|RUNNING|None|1-02:03:04|UNLIMITED|n[1,3]|17\n").value();
  EXPECT_EQ(running.requeues, 2);
  EXPECT_EQ(running.submitted, "17");
  EXPECT_EQ(running.time_left, 26h + 3min + 4s);
  EXPECT_EQ(running.time_limit, std::nullopt);
  EXPECT_THAT(running.nodes, ElementsAre("n1", "n3"));
  EXPECT_TRUE(
      parse_status("0|COMPLETING|JobLaunchFailure|5:00|6:00|n1|17").value().has_lost_script());
  EXPECT_FALSE(parse_status("0|COMPLETING|TimeLimit|INVALID|6:00|n1|17").value().has_lost_script());
}

}  // namespace
}  // namespace holdfast::tools
