#pragma once

#include <cstdint>
#include <optional>

#include "tests/models/state_search.h"

// A model of a range whose holders may go on without a late one, across changes of its list:
// suspensions, promotions, fills, reserves, leaves, restarts, a changed floor, and a new era.
// The design is in journal/bench-model.md.
//
// A range's roster is the list that its last promotion made. A view may drop a member from the
// list, but only a promotion changes the roster.
//
// An election, and each visit to the notaries, is one step here. ballot_model.h takes those apart.
// A crash is no step, as a member may stay idle for ever. Instead, every state must have each
// acknowledged write on as many members as the floor demands.
namespace holdfast::core::models::roster {

enum class Rule : uint8_t {
  kDroppedMembersKeepTheirLogs,
  kElectionsCountTheWholeRoster,
  kNotesVouchOnlyForListedMembers,
  kANewListIsLevel,
  kRoundsWaitForAListThatWasAskedFor,
  kNoBallotStartsOnceAListIsAskedFor,
  kAPromotionLapsesWithItsGeneration,
  kDroppedMembersBecomeReserves,
  kAReserveProvesItsLog,
  kAReserveKeepsItsRows,
  kOnlyALogThatLacksACommitIsGivenUp,
  kNobodyIsBenchedBesideAFiller,
  kARosterKeepsItsFloor,
  kRestartsWaitWhileAQuorumIsSilent,
  kNotesOfAnAbandonedViewVouchForNobody,
  kLast = kNotesOfAnAbandonedViewVouchForNobody,
};

struct Bounds {
  int holders = 3;
  int spares = 1;  // With the holders, at most 6.
  int floor = 2;
  int writes = 1;     // At most 3.
  int elections = 1;  // At most 7.
  int views = 1;
  int notes = 1;
  int logs_given_up = 0;
  bool changes_floor = false;
  bool abandons_a_view = false;
};

Finding check(Bounds bounds, Method method, std::optional<Rule> without = std::nullopt);

}  // namespace holdfast::core::models::roster
