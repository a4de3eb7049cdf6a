#include "kademlia/placement.h"

#include <algorithm>

namespace holdfast::core {

Placement place(const Layout& layout, RangeId range, absl::FunctionRef<bool(Rank)> eligible) {
  const KademliaId target = layout.id_of(range);
  Placement chosen;
  uint32_t share = layout.domain_share();
  for (;; ++share) {
    bool held_back = false;
    layout.walk(target, [&](Rank rank) {
      uint32_t in_domain = 0;
      for (const Rank other : chosen) {
        if (layout.node_of(other) == layout.node_of(rank)) return true;
        in_domain += layout.domain_of(other) == layout.domain_of(rank) ? 1 : 0;
      }
      if (in_domain >= share) {
        held_back = true;
      } else if (eligible(rank)) {
        chosen.push_back(rank);
      }
      return chosen.size() < layout.copies();
    });
    if (chosen.size() == layout.copies() || !held_back) break;
  }
  if (share > layout.domain_share()) {
    std::ranges::sort(chosen, {}, [&](Rank rank) { return distance(layout.id_of(rank), target); });
  }
  return chosen;
}

}  // namespace holdfast::core
