#pragma once

#include <cstdint>
#include <optional>

#include "tests/models/state_search.h"

// A model of ballots, the bench and the notaries, for one range with one list. The design is in
// journal/bench-model.md.
//
// Any message may be late or lost, and no clock is read. There are three ballots. The last may be
// that of a lone survivor in the next generation, which asks the notaries instead of the holders.
namespace holdfast::core::models::ballots {

enum class Rule : uint8_t {
  kAFollowerIsSkippedOnceTheNotariesHaveItsName,
  kASurvivorSealsTheNotariesThatItReads,
  kACandidateAdoptsTheBestLog,
  kLogsCompareByBallotAndThenByLength,
  kABallotIsAcceptedWithAllOfItsInheritedLog,
  kANameIsClearedOnceItsFollowerIsLevel,
  kANewBallotNamesEveryFollower,
  kSkippingEndsWhenTheNameIsLeftOut,
  kNotariesKeepTheHighestNote,
  kTheCommitPointProvesNoMatch,
  kAnElectionHearsFromEveryQuorum,
  kARoundNeedsAQuorum,
  kLast = kARoundNeedsAQuorum,
};

struct Bounds {
  int holders = 3;  // At most 5.
  int quorum = 2;
  int notaries = 3;     // At most 5.
  int note_takers = 2;  // A survivor reads enough notaries to meet one of any so many.
  int writes = 1;       // At most 3.
  int notes = 1;        // At most 4.
};

Finding check(Bounds bounds, Method method, std::optional<Rule> without = std::nullopt);

}  // namespace holdfast::core::models::ballots
