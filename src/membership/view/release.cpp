#include "membership/view/release.h"

#include <algorithm>
#include <set>

namespace holdfast::core {

std::vector<Member> releasable(const View& view, std::span<const Leave> leaves) {
  if (view.is_sealed()) return {};  // The last snapshot needs every range to serve.
  std::set<Member> going;
  for (const auto& [who, step] : leaves) {
    if (step == Departure::kReleased && view.is_current(who) && !view.is_seated(who) &&
        view.state(who.rank).departure == Departure::kConfirmed) {
      going.insert(who);
    }
  }
  const auto stays = [&](Member who) {
    return view.is_up(who) && view.state(who.rank).departure != Departure::kReleased &&
           !going.contains(who);
  };
  for (RangeId id; id.value < view.layout().size() && !going.empty(); id = id.next()) {
    // Holders are kept back, closest first, until one that is up stays.
    const Members& holders = view.range(id).holders;
    for (const Member holder : holders) {
      if (std::ranges::any_of(holders, stays)) break;
      going.erase(holder);
    }
    // Without one, any filler or reserve may have the last copy of some keys.
    if (std::ranges::any_of(holders, stays)) continue;
    std::erase_if(going, [&](Member who) { return view.range(id).counts_on(who); });
  }
  return {going.begin(), going.end()};
}

}  // namespace holdfast::core
