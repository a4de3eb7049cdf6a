#include "protocol/membership/view/ring.h"

#include <algorithm>

#include "protocol/kademlia/scatter.h"
#include "protocol/membership/view/view.h"

namespace holdfast::core {
namespace {

// Bounds how many ranks one rank watches when most of the job is in one domain.
constexpr uint32_t kLongestRun = 8;
constexpr uint32_t kWatchingNodes = 4;

// Merges lists so that each one's entries are evenly spaced.
std::vector<Rank> interleave(const std::vector<std::vector<Rank>>& lists) {
  std::vector<std::pair<uint64_t, Rank>> spaced;
  for (const auto& list : lists) {
    for (uint64_t index = 0; index < list.size(); ++index) {
      spaced.emplace_back(((2 * index + 1) << 32U) / list.size(), list[index]);
    }
  }
  std::ranges::stable_sort(spaced, {}, [](const auto& entry) { return entry.first; });
  std::vector<Rank> merged;
  merged.reserve(spaced.size());
  for (const auto& entry : spaced) merged.push_back(entry.second);
  return merged;
}

// `ranks` has one rank of each of a domain's nodes, then a second of each, and so on. Turning
// those rounds gives a node's ranks their watchers on several nodes, so that one slow watcher
// does not delay the news of its loss. A few are enough, and each costs links to more nodes.
void vary_neighbours(std::span<Rank> ranks, uint32_t nodes, uint32_t domain) {
  for (uint32_t round = 0; size_t{round + 1} * nodes <= ranks.size(); ++round) {
    const std::span<Rank> part = ranks.subspan(size_t{round} * nodes, nodes);
    const uint32_t turn = round % kWatchingNodes;
    if (turn == 0) continue;
    std::ranges::rotate(part,
                        part.begin() + scatter(uint64_t{domain} * kWatchingNodes + turn, nodes));
  }
}

}  // namespace

Ring::Ring(const Layout& layout) : position_(layout.size()) {
  std::vector<std::vector<std::vector<Rank>>> nodes_by_domain(layout.domain_count());
  for (uint32_t node = 0; node < layout.node_count(); ++node) {
    const std::vector<Rank>& ranks = layout.ranks_of({node});
    nodes_by_domain[layout.domain_of(ranks.front()).value].push_back(ranks);
  }
  std::vector<std::vector<Rank>> domains(nodes_by_domain.size());
  std::ranges::transform(nodes_by_domain, domains.begin(), interleave);
  for (uint32_t domain = 0; domains.size() > 1 && domain < domains.size(); ++domain) {
    vary_neighbours(domains[domain], layout.nodes_in({domain}), domain);
  }
  order_ = interleave(domains);
  for (uint32_t index = 0; index < order_.size(); ++index) position_[order_[index].value] = index;
}

Members watchers_of(const View& view, Rank rank) {
  const Layout& layout = view.layout();
  Members watchers;
  uint32_t passed = 0;
  for (uint32_t steps = 1; steps < layout.size() && passed < kLongestRun; ++steps) {
    const Rank next = view.ring().after(rank, steps);
    if (!view.is_up(next)) continue;
    const bool apart = layout.domain_of(next) != layout.domain_of(rank);
    if (apart || passed == 0) watchers.push_back(view.member(next));
    if (apart) break;
    ++passed;
  }
  return watchers;
}

Members watched_by(const View& view, Rank watcher) {
  const Layout& layout = view.layout();
  Members watched;
  for (uint32_t steps = 1; steps < layout.size() && watched.size() < kLongestRun; ++steps) {
    const Rank previous = view.ring().before(watcher, steps);
    if (!view.is_up(previous)) continue;
    const DomainId domain = layout.domain_of(previous);
    if (!watched.empty() && domain != layout.domain_of(watched.front().rank)) break;
    watched.push_back(view.member(previous));
    if (domain == layout.domain_of(watcher)) break;
  }
  return watched;
}

}  // namespace holdfast::core
