#pragma once

#include <cstdint>
#include <optional>

#include "tests/models/state_search.h"

// A small model of how a range serves while it is being filled, and a search of all its states.
//
// It has one key, four members and a floor of two. A write reaches every member of the list in one
// step, and only its primary commits it then, so the others' tails are modelled. A view reaches all
// members at once: stale primaries and messages are the simulator's to test.
namespace holdfast::core::models::fills {

enum class Rule : uint8_t {
  kWritesNeedTheFloor,
  kFillersTakeEveryWrite,
  kFillersGetTheTail,
  kFillersAnswerOnlyRecentKeys,
  kErasedKeysAreRecent,
  kLongestLogLeads,
  kCopyIsNoLongerThanItsSource,
  kUnlistedBecomeReserves,
  kReservesLeaveNoGap,
  kReservesApplyTheirTail,
  kListAppliesUpToItsFillers,
  kLostNeedsProof,
  kResetDropsOtherRows,
  kLast = kResetDropsOtherRows,
};

struct Bounds {
  int writes = 0;  // At most 3.
  int faults = 0;  // Crashes and pauses.
};

Finding explore(Bounds bounds, std::optional<Rule> without = std::nullopt);

}  // namespace holdfast::core::models::fills
