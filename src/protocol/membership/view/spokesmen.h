#pragma once

#include "protocol/membership/view/view.h"

// A view crosses the network once for each node: to its spokesman, the first of its ranks that is
// up. From there it goes down a tree of the node's own ranks.
namespace holdfast::core {

inline std::optional<Member> spokesman_of(const View& view, NodeId node) {
  const std::vector<Rank>& ranks = view.layout().ranks_of(node);
  const auto first = std::ranges::find_if(ranks, [&](Rank each) { return view.is_up(each); });
  return first == ranks.end() ? std::nullopt : std::optional(view.member(*first));
}

inline bool is_spokesman(const View& view, Rank rank) {
  return spokesman_of(view, view.layout().node_of(rank)) == view.member(rank);
}

// The ranks of its node that `rank` hands a view on to.
inline std::vector<Rank> listeners_of(const View& view, Rank rank) {
  constexpr size_t kListeners = 8;
  std::vector<Rank> ranks = view.layout().ranks_of(view.layout().node_of(rank));
  std::erase_if(ranks, [&](Rank each) { return !view.is_up(each); });
  const auto place = static_cast<size_t>(std::ranges::find(ranks, rank) - ranks.begin());
  const size_t first = std::min(place * kListeners + 1, ranks.size());
  const std::span listeners =
      std::span(ranks).subspan(first, std::min(kListeners, ranks.size() - first));
  return {listeners.begin(), listeners.end()};
}

}  // namespace holdfast::core
