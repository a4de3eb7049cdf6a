#pragma once

#include "protocol/membership/view/view.h"

// Ranks that are leaving still run, and a job that has too few others may use them.
namespace holdfast::core {

// The fewest nodes whose council outlives two crashes.
constexpr size_t kNodesForTwoCrashes = 5;
// Ranks that leave within this time of each other are ending the job.
constexpr Duration kTimeToEnd = std::chrono::seconds(5);

// Whether those ranks are enough for one that meets the floor.
inline bool suffice_for_list(const View& view, RangeId range, absl::FunctionRef<bool(Rank)> ranks) {
  Members best;
  for (const Rank rank : view.placement(range, ranks)) best.push_back(view.member(rank));
  return view.meets_floor(best);
}

// Whether the ranks that are up and stay are too few for a list. The last snapshot needs none.
inline bool needs_leavers(const View& view, RangeId range) {
  return !view.is_sealed() &&
         !suffice_for_list(view, range, [&](Rank each) { return view.takes_roles(each); });
}

// Whether such a list may take a leaver on. One goes only in a view that has it dead and lists it
// nowhere. `recover` relies on such a view being final, once the departure is confirmed.
inline bool may_be_listed(const RankState& leaver) {
  return leaver.standing == Standing::kUp && !leaver.was_out;
}

}  // namespace holdfast::core
