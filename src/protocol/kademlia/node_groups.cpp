#include "protocol/kademlia/node_groups.h"

#include <algorithm>

namespace holdfast::core {

// Every node has a rank in the first plane, so that plane's groups cover them all.
NodeGroups::NodeGroups(const Layout& layout, const IdOrder& order) : positions_(layout.size()) {
  for (size_t next = 1; next < order.group_starts.size(); ++next) {
    const uint32_t begin = order.group_starts[next - 1];
    const auto members = std::span(order.ranks).subspan(begin, order.group_starts[next] - begin);
    if (layout.ranks_of(layout.node_of(members.front())).front() != members.front()) continue;
    Position position{count()};
    std::vector<Ranks>& nodes = groups_.emplace_back();
    for (const Rank member : members) {
      for (const Rank rank : nodes.emplace_back(layout.ranks_of(layout.node_of(member)))) {
        positions_[rank.value] = position;
        planes_ = std::max(planes_, ++position.plane);
      }
      position = {position.group, position.seat + 1};
    }
  }
}

}  // namespace holdfast::core
