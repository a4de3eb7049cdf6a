#include "protocol/kademlia/groups.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "protocol/kademlia/scatter.h"

namespace holdfast::core {
namespace {

constexpr uint64_t kMostNodesInOneSection = 512;
constexpr size_t kMostGroupsInCrew = 5;
constexpr size_t kUsualNodesInCrew = 25;  // At most, but for the leftover nodes in its groups.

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

using Section = std::vector<Group>;

// Drops the nodes that have no rank in `plane`, and deals the groups that this leaves short anew.
// Nodes stay in their section if it has enough loose ones to make a group.
void regroup(const Layout& layout, uint32_t plane, const std::vector<uint32_t>& section_of,
             std::vector<Section>& sections) {
  std::vector<NodeId> strays;
  for (Section& groups : sections) {
    std::vector<NodeId> loose;
    for (Group& group : groups) {
      group.erase(
          std::remove_if(group.begin(), group.end(),
                         [&](NodeId node) { return layout.ranks_of(node).size() <= plane; }),
          group.end());
      if (group.size() >= layout.copies()) continue;
      loose.insert(loose.end(), group.begin(), group.end());
      group.clear();
    }
    std::erase_if(groups, [](const Group& group) { return group.empty(); });
    if (loose.size() < layout.copies()) {
      strays.insert(strays.end(), loose.begin(), loose.end());
      continue;
    }
    std::ranges::sort(loose);
    deal(loose, layout.copies(), groups);
  }
  std::ranges::sort(strays);
  std::vector<Group> mixed;
  deal(strays, layout.copies(), mixed);
  for (Group& group : mixed) sections[section_of[group.front().value]].push_back(std::move(group));
}

// std::shuffle differs between standard libraries, and all ranks must agree.
void shuffle(auto& items, uint64_t& seed) {
  for (auto left = static_cast<uint32_t>(items.size()); left > 1; --left) {
    std::swap(items[left - 1], items[scatter(++seed, left)]);
  }
}

// A node's links reach its own section, and about 8 nodes of each other one. Their sum is least
// with sections of about the square root of 8 times the nodes.
size_t section_count(uint64_t nodes) {
  size_t count = 1;
  while (nodes > kMostNodesInOneSection && (nodes / count) * (nodes / count) > 16 * nodes)
    count *= 2;
  return count;
}

// Deals the groups into sections with nearly equal numbers of ranks.
std::vector<Section> cut(const Layout& layout, std::vector<Group> groups) {
  std::vector<Section> sections(section_count(layout.node_count()));
  if (sections.size() == 1) return {std::move(groups)};
  const auto ranks_in = [&](const Group& group) {
    size_t ranks = 0;
    for (const NodeId node : group) ranks += layout.ranks_of(node).size();
    return ranks;
  };
  std::ranges::stable_sort(groups, std::greater{}, ranks_in);
  std::vector<size_t> sizes(sections.size());
  for (Group& group : groups) {
    const auto smallest = std::ranges::min_element(sizes);
    *smallest += ranks_in(group);
    sections[smallest - sizes.begin()].push_back(std::move(group));
  }
  // Columns follow this order, and the same column of two sections should not share a domain.
  uint64_t seed = uint64_t{1} << 63;
  for (Section& section : sections) {
    shuffle(section, seed);
    for (Group& group : section) shuffle(group, seed);
  }
  return sections;
}

// Orders a crew's groups as in a round-robin tournament. A group's lost copies are rebuilt on its
// sibling in the tree of IDs, and this gives it each other group as its sibling in turn.
Section seated(const Section& crew, uint32_t plane) {
  // Five groups are halved as ((0, 1), 2) and (3, 4).
  constexpr std::array<int, kMostGroupsInCrew> kOffsets{1, -1, 0, 2, -2};
  const size_t moving = crew.size() - (crew.size() + 1) % 2;
  Section seats = crew;
  for (size_t seat = 0; seat < moving; ++seat) {
    seats[seat] = crew[(plane + moving + kOffsets[seat]) % moving];
  }
  return seats;
}

// Deals whole groups in the order of their nodes, so that all planes get the same crews, and each
// crew an even share of every domain.
std::vector<Section> crews_of(Section groups, uint32_t copies, uint32_t plane, uint64_t& seed) {
  if (groups.empty()) return {};
  const size_t most = std::min(kMostGroupsInCrew, kUsualNodesInCrew / copies);
  if (groups.size() <= most) return {std::move(groups)};
  std::ranges::sort(groups, {}, [](const Group& group) { return std::ranges::min(group); });
  std::vector<Section> crews((groups.size() + most - 1) / most);
  for (size_t i = 0; i < groups.size(); ++i) crews[i % crews.size()].push_back(groups[i]);
  for (Section& crew : crews) crew = seated(crew, plane);
  shuffle(crews, seed);
  return crews;
}

// Appends the ranks in `plane` of the crew's nodes.
void append_crew(const Layout& layout, const Section& crew, uint32_t plane, IdOrder& order) {
  for (const Group& group : crew) {
    for (const NodeId node : group) order.ranks.push_back(layout.ranks_of(node)[plane]);
    order.group_starts.push_back(static_cast<uint32_t>(order.ranks.size()));
  }
  order.crew_starts.push_back(static_cast<uint32_t>(order.ranks.size()));
}

}  // namespace

IdOrder order_ranks(const Layout& layout) {
  std::vector<NodeId> nodes(layout.node_count());
  std::ranges::generate(nodes, [next = 0U]() mutable { return NodeId{next++}; });
  std::vector<Group> groups;
  deal(nodes, layout.copies(), groups);
  std::vector<Section> sections = cut(layout, std::move(groups));

  IdOrder order{.section_starts = {0}, .crew_starts = {0}, .group_starts = {0}};
  order.columns.resize(nodes.size());
  std::vector<uint32_t> section_of(nodes.size());
  for (uint32_t section = 0; section < sections.size(); ++section) {
    // Each group's columns are far apart, so that any few groups cover the columns evenly.
    uint32_t column = 0;
    for (size_t turn = 0; turn < 2 * kMaxCopies; ++turn) {
      for (const Group& group : sections[section]) {
        if (turn >= group.size()) continue;
        section_of[group[turn].value] = section;
        order.columns[group[turn].value] = column++;
      }
    }
  }

  std::vector<IdOrder> parts(sections.size());
  uint64_t seed = 0;
  for (uint32_t plane = 0; !std::ranges::all_of(sections, &Section::empty);
       regroup(layout, ++plane, section_of, sections)) {
    for (size_t section = 0; section < sections.size(); ++section) {
      shuffle(sections[section], seed);
      for (Group& group : sections[section]) shuffle(group, seed);
      for (const Section& crew : crews_of(sections[section], layout.copies(), plane, seed)) {
        append_crew(layout, crew, plane, parts[section]);
      }
    }
  }
  for (const IdOrder& part : parts) {
    const uint32_t first = order.section_starts.back();
    for (const uint32_t start : part.crew_starts) order.crew_starts.push_back(first + start);
    for (const uint32_t start : part.group_starts) order.group_starts.push_back(first + start);
    order.ranks.insert(order.ranks.end(), part.ranks.begin(), part.ranks.end());
    order.section_starts.push_back(static_cast<uint32_t>(order.ranks.size()));
  }
  return order;
}

}  // namespace holdfast::core
