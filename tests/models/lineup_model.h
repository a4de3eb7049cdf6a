#pragma once

#include <optional>

#include "tests/models/state_search.h"

// A model of how a range's holders go on without a late one, across the views that drop, add and
// promote its members. The product's side of each rule is in replication/lineups, election,
// range_ballots and repair. journal/bench-model.md says what it leaves out.
namespace holdfast::core::models::lineups {

enum class Rule : uint8_t {
  kALineupThatLeavesOutIsOnTheNotaries,
  kALineupIsOnAllItsPlayers,
  kThePlayersAreAQuorum,
  kOnlyALevelFollowerBecomesAPlayer,
  kANewPlayerIsWaitedForAtOnce,
  kAnOlderLineupReplacesNoNewerOne,
  kAnElectionHearsEveryQuorumOfTheRoster,
  kAVoteEndsEarlierTerms,
  kANotarysVoteEndsEarlierGenerations,
  kOnlyAPlayerLeads,
  kNothingCommitsUntilALineupIsInForce,
  kADroppedMemberKeepsItsRowsUntilThen,
  kAListWithoutBallotsIsWholeOrRelisted,
  kAPromotionNeedsAWholeLineup,
  kAPromotionNeedsPledges,
  kLineupsEndWithTheirRoster,
};

struct Bounds {
  int holders = 3;
  int quorum = 2;  // Also the floor.
  int spares = 0;
  int notaries = 1;
  int note_takers = 1;
  int writes = 1;
  int ballots = 1;  // Besides each generation's first.
  int views = 1;
  int lineups = 1;  // Besides those that are inherited.
};

Finding check(const Bounds& bounds, Method method, std::optional<Rule> left_out = std::nullopt);

}  // namespace holdfast::core::models::lineups
