// Keeps a few ranks from standing in for a whole domain.
//
// The placement rule wants a copy of every range in every domain if there are no more domains than
// copies. So the first rank of a lost chassis to come back, or one spare in another chassis, would
// be given every key. It would fill up, and then every write would be refused.

#include <algorithm>

#include "membership/view/view.h"

namespace holdfast::core {

// A domain is depleted below two thirds of its usual size, so its ranks carry at most 1.5 times
// their share.
void View::index_domains() {
  std::vector<uint32_t> present(layout_->domain_count());
  for (Rank rank; rank.value < ranks_.size(); rank = rank.next()) {
    if (takes_roles(rank)) ++present[layout_->domain_of(rank).value];
  }
  depleted_.clear();
  for (DomainId domain; domain.value < present.size(); domain = domain.next()) {
    const uint32_t ranks = present[domain.value];
    if (ranks == 0 || 3 * ranks >= 2 * layout_->usual_ranks_in(domain)) continue;
    depleted_.resize(present.size());
    depleted_[domain.value] = true;
  }
}

Placement View::placement(RangeId id, absl::FunctionRef<bool(Rank)> eligible) const {
  if (!depleted_.empty()) {
    const Placement at_launch = place(layout_->at_launch(), id, [](Rank) { return true; });
    Placement sparing = place(*layout_, id, [&](Rank rank) {
      const bool spared = depleted_[layout_->domain_of(rank).value] && is_up(rank) &&
                          std::ranges::count(at_launch, rank) == 0;
      return !spared && eligible(rank);
    });
    // Places that are kept for silent ranks do not help a list to meet the floor.
    Members up;
    for (const Rank rank : sparing) {
      if (is_up(rank)) up.push_back(member(rank));
    }
    if (sparing.size() == layout_->copies() && meets_floor(up)) return sparing;
  }
  return place(*layout_, id, eligible);
}

}  // namespace holdfast::core
