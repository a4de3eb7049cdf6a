#pragma once

#include <fmt/format.h>
#include <rapidcheck.h>

#include <algorithm>
#include <random>

#include "protocol/kademlia/layout.h"

namespace holdfast::core {

inline bool everyone(Rank /*rank*/) { return true; }

inline uint32_t pick(uint32_t least, uint32_t most) {
  return *rc::gen::resize(rc::kNominalSize, rc::gen::inRange(least, most + 1));
}

// Up to 7 domains of very different sizes, some unnamed, with uneven nodes and ranks in any order.
inline Layout pick_uneven_layout() {
  std::vector<Site> sites;
  const uint32_t most_ranks = pick(1, 5);
  for (uint32_t domain = pick(1, 7); domain > 0; --domain) {
    const std::string name = pick(0, 7) == 0 ? "" : fmt::format("c{}", domain);
    for (uint32_t node = pick(1, 1U << pick(0, 4)); node > 0; --node) {
      sites.insert(sites.end(), pick(1, most_ranks), {fmt::format("n{}-{}", node, domain), name});
    }
  }
  std::ranges::shuffle(sites, std::mt19937(pick(0, 1000)));
  return {std::move(sites), pick(kMinCopies, kMaxCopies)};
}

// Scattered ranks, and often a whole domain.
inline std::vector<Rank> pick_casualties(const Layout& layout) {
  const uint32_t percent = pick(0, 3) * 25;
  const DomainId domain{pick(0, layout.domain_count())};
  std::mt19937 random(pick(0, 1000));
  std::vector<Rank> ranks = layout.by_id();
  std::erase_if(ranks, [&](Rank rank) {
    return layout.domain_of(rank) != domain && random() % 100 >= percent;
  });
  return ranks;
}

// Without the tree: every rank that is wanted, sorted by XOR distance.
inline std::vector<Rank> by_distance(const Layout& layout, KademliaId target,
                                     absl::FunctionRef<bool(Rank)> wanted) {
  std::vector<Rank> ranks;
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    if (wanted(rank)) ranks.push_back(rank);
  }
  std::ranges::sort(ranks, {}, [&](Rank rank) { return distance(layout.id_of(rank), target); });
  return ranks;
}

inline std::vector<NodeId> random_nodes(const Layout& layout, uint32_t count,
                                        std::mt19937& random) {
  std::vector<NodeId> nodes(layout.node_count());
  for (uint32_t i = 0; i < nodes.size(); ++i) nodes[i] = {i};
  for (uint32_t i = 0; i < count; ++i)
    std::swap(nodes[i], nodes[i + random() % (nodes.size() - i)]);
  nodes.resize(count);
  return nodes;
}

}  // namespace holdfast::core
