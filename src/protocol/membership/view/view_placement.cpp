// Keeps a few ranks from standing in for a whole domain or node.
//
// The placement rule wants a copy of every range in every domain if there are no more domains than
// copies. So the first rank of a lost chassis to come back, or one spare in another chassis, would
// be given every key. It would fill up, and then every write would be refused.
// The same goes for nodes, in a job with no more nodes than copies.

#include <algorithm>
#include <span>
#include <vector>

#include "protocol/membership/view/view.h"

namespace holdfast::core {
namespace {

// Whether the `spared` ranks together can replace the domains or nodes that a range lacks without
// them. It takes two thirds of one to replace it.
bool can_stand_in(std::span<const Rank> spared, int64_t lacking,
                  absl::FunctionRef<uint32_t(Rank)> usual_ranks_beside) {
  constexpr int64_t kWhole = int64_t{1} << 32;
  int64_t worth = 0;
  for (const Rank rank : spared) worth += kWhole / usual_ranks_beside(rank);
  return lacking > 0 && 3 * worth >= 2 * kWhole * lacking;
}

int64_t domains_lacking(const Layout& layout, std::span<const Rank> whole) {
  std::vector<bool> is_whole(layout.domain_count());
  for (const Rank rank : whole) is_whole[layout.domain_of(rank).value] = true;
  const int64_t wanted = (layout.copies() + layout.domain_share() - 1) / layout.domain_share();
  return wanted - std::ranges::count(is_whole, true);
}

bool is_depleted(const Layout& layout, NodeId node, uint32_t ranks) {
  return 2 * ranks < layout.usual_ranks_in(node);
}

}  // namespace

Floor View::left_without(std::span<const Member> members) const {
  std::vector<bool> goes(ranks_.size());
  for (const Member who : members) {
    if (is_current(who)) goes[who.rank.value] = true;
  }
  std::vector<uint32_t> in_node(layout_->node_count());
  std::vector<bool> has_domain(layout_->domain_count());
  for (Rank rank; rank.value < ranks_.size(); rank = rank.next()) {
    if (goes[rank.value] || !takes_roles(rank)) continue;
    ++in_node[layout_->node_of(rank).value];
    has_domain[layout_->domain_of(rank).value] = true;
  }
  Floor left{.domains =
                 static_cast<uint32_t>(std::count(has_domain.begin(), has_domain.end(), true))};
  for (NodeId node; node.value < in_node.size(); node = node.next()) {
    if (in_node[node.value] > 0 && !is_depleted(*layout_, node, in_node[node.value])) ++left.nodes;
  }
  return left;
}

bool View::can_spare(std::span<const Member> members) const {
  const Floor left = left_without(members);
  return left.nodes >= layout_->copies() && left.domains >= floor_.domains;
}

bool View::can_grant(const Drain& drain) const {
  constexpr Floor kCarriesOnUnaided{.nodes = 5, .domains = 3};
  if (!can_spare(drain.members)) return false;
  const Floor needed = drain.keeps_margin ? lower_of(left_without({}), kCarriesOnUnaided) : Floor{};
  return lower_of(left_without(drain.members), needed) == needed;
}

// A domain is depleted below two thirds of its usual size, so its ranks carry at most 1.5 times
// their share. Sparing a node can cost a range a copy, so that begins only below half.
void View::index_depleted() {
  std::vector<uint32_t> in_domain(layout_->domain_count());
  std::vector<uint32_t> in_node(layout_->node_count());
  for (Rank rank; rank.value < ranks_.size(); rank = rank.next()) {
    if (!takes_roles(rank)) continue;
    ++in_domain[layout_->domain_of(rank).value];
    ++in_node[layout_->node_of(rank).value];
  }
  depleted_.clear();
  std::vector<Rank> in_depleted_nodes;
  std::vector<Rank> in_depleted_domains;
  std::vector<Rank> in_whole_domains;
  for (Rank rank; rank.value < ranks_.size(); rank = rank.next()) {
    if (!takes_roles(rank)) continue;
    const DomainId domain = layout_->domain_of(rank);
    const NodeId node = layout_->node_of(rank);
    if (is_depleted(*layout_, node, in_node[node.value])) {
      depleted_.resize(ranks_.size());
      depleted_[rank.value] = Depleted::kNode;
      in_depleted_nodes.push_back(rank);
    } else if (3 * in_domain[domain.value] < 2 * layout_->usual_ranks_in(domain)) {
      depleted_.resize(ranks_.size());
      depleted_[rank.value] = Depleted::kDomain;
      in_depleted_domains.push_back(rank);
    } else {
      in_whole_domains.push_back(rank);
    }
  }
  // `recover` lowers the floor only until most of the missing ranks are back, wherever they run.
  const auto others = static_cast<size_t>(std::ranges::count(depleted_, Depleted::kNothing));
  wants_full_floor_ = suspended_.size() <= depleted_.size() - others;

  // Losses that are scattered over many domains overload nobody, so copies stay spread.
  if (can_stand_in(in_depleted_domains, domains_lacking(*layout_, in_whole_domains),
                   [&](Rank rank) { return layout_->usual_ranks_in(layout_->domain_of(rank)); })) {
    for (const Rank rank : in_depleted_domains) depleted_[rank.value] = Depleted::kNothing;
  }
  // Likewise over many nodes. Those are then spared only where that costs a range no copy.
  if (!in_depleted_nodes.empty() &&
      can_stand_in(in_depleted_nodes, int64_t{layout_->copies()} - left_without({}).nodes,
                   [&](Rank rank) { return layout_->usual_ranks_in(layout_->node_of(rank)); })) {
    for (const Rank rank : in_depleted_nodes) depleted_[rank.value] = Depleted::kDomain;
  }
}

Placement View::placement(RangeId id, absl::FunctionRef<bool(Rank)> eligible) const {
  if (depleted_.empty()) return place(*layout_, id, eligible);
  const Placement at_launch = place(layout_->at_launch(), id, [](Rank) { return true; });
  const Floor full = full_floor(*layout_);
  for (const Depleted spared : {Depleted::kDomain, Depleted::kNode}) {
    Placement chosen = place(*layout_, id, [&](Rank rank) {
      return (depleted_[rank.value] < spared || std::ranges::count(at_launch, rank) > 0) &&
             eligible(rank);
    });
    // Places that are kept for silent ranks do not help a list to meet the floor.
    Members up;
    for (const Rank rank : chosen) {
      if (is_up(rank)) up.push_back(member(rank));
    }
    const bool is_enough = chosen.size() == layout_->copies() || spared == Depleted::kNode;
    const bool is_wide = wants_full_floor_ ? lower_of(span_of(up), full) == full : meets_floor(up);
    if (is_enough && is_wide) return chosen;
  }
  return place(*layout_, id, eligible);
}

}  // namespace holdfast::core
