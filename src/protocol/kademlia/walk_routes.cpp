#include "protocol/kademlia/walk_routes.h"

#include <algorithm>

#include "protocol/kademlia/node_groups.h"

namespace holdfast::core {
namespace {

// The next stops of the walks that visit `self`, and the ranks whose boards it reads.
std::vector<Rank> partners_in_group(const NodeGroups& groups, Rank self) {
  const NodeGroups::Position own = groups.position_of(self);
  std::vector<Rank> ranks;
  for (uint32_t plane = 0; plane < groups.planes(); ++plane) {
    ranks.push_back(groups.rank_at({own.group, own.seat, plane}));
    if (ranks.back() != self) continue;
    for (uint32_t seat = 0; seat < groups.seats_in(own.group); ++seat) {
      ranks.push_back(groups.rank_at({own.group, seat, plane}));
    }
  }
  std::ranges::sort(ranks);
  ranks.erase(std::unique(ranks.begin(), ranks.end()), ranks.end());
  std::erase(ranks, self);
  return ranks;
}

}  // namespace

bool has_walks(const Layout& layout) { return layout.node_groups().planes() > 1; }

uint32_t WalkRoutes::most_links(const Layout& layout, uint32_t link_budget, uint32_t spare_links) {
  const NodeGroups& groups = layout.node_groups();
  const uint32_t wanted = groups.count() + groups.planes() + 2 * layout.copies();
  return link_budget + (has_walks(layout) ? std::min(wanted, spare_links) : 0);
}

WalkRoutes::WalkRoutes(const Layout& layout, Rank self, const Buckets& buckets,
                       uint32_t link_budget, uint32_t spare_links) {
  if (!has_walks(layout) || buckets.digits().hops() == 1) return;
  const NodeGroups& groups = layout.node_groups();
  entries_.resize(groups.count());
  const uint32_t room = most_links(layout, link_budget, spare_links) -
                        std::min(link_budget, buckets.digits().links + kReservedLinks);
  std::vector<Rank> partners = partners_in_group(groups, self);
  if (partners.size() > room) return;
  links_ = std::move(partners);

  // A group that gets no link of its own may still have a contact from the buckets.
  const auto enter_at = [&](Rank rank) { entries_[groups.position_of(rank).group] = rank; };
  for (uint32_t bucket = 0; bucket < buckets.count(); ++bucket) {
    if (!buckets.contacts(bucket).empty()) enter_at(buckets.contacts(bucket).front());
  }
  enter_at(self);
  // As many groups before this one as after it, so that both ends want each link.
  const NodeGroups::Position own = groups.position_of(self);
  for (uint32_t apart = 1; 2 * apart <= groups.count() && links_.size() < room; ++apart) {
    for (const uint32_t group : {own.group + apart, own.group + groups.count() - apart}) {
      enter_at(links_.emplace_back(groups.rank_at({group % groups.count(), own.seat, own.plane})));
    }
  }
}

}  // namespace holdfast::core
