#pragma once

#include <span>
#include <vector>

#include "protocol/kademlia/groups.h"

namespace holdfast::core {

// The groups of nodes that hold the same ranges, as they were at launch.
class NodeGroups {
 public:
  // A rank is the `plane`th of its node, which is the `seat`th of its group.
  struct Position {
    uint32_t group = 0;
    uint32_t seat = 0;
    uint32_t plane = 0;
  };

  NodeGroups(const Layout& layout, const IdOrder& order);

  [[nodiscard]] uint32_t count() const { return static_cast<uint32_t>(groups_.size()); }
  [[nodiscard]] uint32_t seats_in(uint32_t group) const {
    return static_cast<uint32_t>(groups_[group].size());
  }
  [[nodiscard]] uint32_t planes() const { return planes_; }  // The ranks of the fullest node.
  [[nodiscard]] Position position_of(Rank rank) const { return positions_[rank.value]; }
  [[nodiscard]] uint32_t group_of(RangeId range) const { return positions_[range.value].group; }
  // A seat or plane that the group or node does not have wraps around.
  [[nodiscard]] Rank rank_at(Position position) const {
    const std::vector<Ranks>& nodes = groups_[position.group];
    const Ranks& ranks = nodes[position.seat % static_cast<uint32_t>(nodes.size())];
    return ranks[position.plane % static_cast<uint32_t>(ranks.size())];
  }

 private:
  using Ranks = std::vector<Rank>;

  std::vector<std::vector<Ranks>> groups_;
  std::vector<Position> positions_;
  uint32_t planes_ = 0;
};

}  // namespace holdfast::core
