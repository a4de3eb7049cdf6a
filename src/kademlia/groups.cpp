#include "kademlia/groups.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "kademlia/scatter.h"

namespace holdfast::core {
namespace {

using Group = absl::InlinedVector<NodeId, kMaxCopies>;

// Deals round-robin, so that neighbours in `nodes` land in different groups. Leftover nodes each
// enlarge a group: a short group would have to borrow different nodes in every plane.
void deal(const std::vector<NodeId>& nodes, uint32_t copies, std::vector<Group>& groups) {
  if (nodes.empty()) return;
  const size_t first = groups.size();
  const size_t count = std::max<size_t>(nodes.size() / copies, 1);
  groups.resize(first + count);
  for (size_t i = 0; i < nodes.size(); ++i) groups[first + i % count].push_back(nodes[i]);
}

// Drops the nodes that have no rank in `plane`, and deals the groups that this leaves short anew.
void regroup(const Layout& layout, uint32_t plane, std::vector<Group>& groups) {
  std::vector<NodeId> loose;
  for (Group& group : groups) {
    group.erase(std::remove_if(group.begin(), group.end(),
                               [&](NodeId node) { return layout.ranks_of(node).size() <= plane; }),
                group.end());
    if (group.size() >= layout.copies()) continue;
    loose.insert(loose.end(), group.begin(), group.end());
    group.clear();
  }
  std::erase_if(groups, [](const Group& group) { return group.empty(); });
  std::ranges::sort(loose);
  deal(loose, layout.copies(), groups);
}

// std::shuffle differs between standard libraries, and all ranks must agree.
void shuffle(auto& items, uint64_t& seed) {
  for (auto left = static_cast<uint32_t>(items.size()); left > 1; --left) {
    std::swap(items[left - 1], items[scatter(++seed, left)]);
  }
}

}  // namespace

IdOrder order_ranks(const Layout& layout) {
  std::vector<NodeId> nodes(layout.node_count());
  std::ranges::generate(nodes, [next = 0U]() mutable { return NodeId{next++}; });
  std::vector<Group> groups;
  deal(nodes, layout.copies(), groups);

  IdOrder order{.group_starts = {0}};
  order.ranks.reserve(layout.size());
  uint64_t seed = 0;
  for (uint32_t plane = 0; !groups.empty(); regroup(layout, ++plane, groups)) {
    shuffle(groups, seed);
    for (Group& group : groups) {
      shuffle(group, seed);
      for (const NodeId node : group) order.ranks.push_back(layout.ranks_of(node)[plane]);
      order.group_starts.push_back(static_cast<uint32_t>(order.ranks.size()));
    }
  }
  return order;
}

}  // namespace holdfast::core
