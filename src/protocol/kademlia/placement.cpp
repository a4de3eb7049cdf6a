#include "protocol/kademlia/placement.h"

#include <algorithm>
#include <optional>
#include <utility>

namespace holdfast::core {
namespace {

// Neighbouring IDs lie in different domains, so a walk this long means that the domains which
// have room are small or down. Asking those alone is then cheaper than walking on.
constexpr uint32_t kLongestWalk = 128;

class Chooser {
 public:
  Chooser(const Layout& layout, RangeId range, absl::FunctionRef<bool(Rank)> eligible,
          std::optional<DomainId> down)
      : layout_(layout), target_(layout.id_of(range)), eligible_(eligible), down_(down) {}

  Placement choose() {
    while (!fill() && share_ < layout_.copies()) ++share_;
    std::ranges::sort(chosen_, {}, [&](Rank rank) { return distance_of(rank); });
    return chosen_;
  }

 private:
  // Adds the closest ranks that the share allows. Returns whether they were enough.
  bool fill() {
    uint32_t steps = 0;
    layout_.walk(target_, [&](Rank rank) {
      if (is_free(layout_.node_of(rank)) && has_room(layout_.domain_of(rank)) && eligible_(rank)) {
        chosen_.push_back(rank);
      }
      return !full() && ++steps < kLongestWalk;
    });
    while (!full() && steps == kLongestWalk) {
      const std::optional<Rank> next = closest_with_room();
      if (!next) break;
      chosen_.push_back(*next);
    }
    return full();
  }

  [[nodiscard]] std::optional<Rank> closest_with_room() const {
    std::optional<Rank> best;
    NodeId end;  // Nodes are numbered by domain.
    for (DomainId domain; domain.value < layout_.domain_count(); domain = domain.next()) {
      NodeId node = std::exchange(end, {end.value + layout_.nodes_in(domain)});
      if (domain == down_ || !has_room(domain)) continue;
      for (; node < end; node = node.next()) {
        if (!is_free(node)) continue;
        for (const Rank rank : layout_.ranks_of(node)) {
          if ((!best || distance_of(rank) < distance_of(*best)) && eligible_(rank)) best = rank;
        }
      }
    }
    return best;
  }

  [[nodiscard]] bool full() const { return chosen_.size() == layout_.copies(); }
  [[nodiscard]] uint64_t distance_of(Rank rank) const {
    return distance(layout_.id_of(rank), target_);
  }
  [[nodiscard]] bool is_free(NodeId node) const {
    return std::ranges::none_of(chosen_, [&](Rank rank) { return layout_.node_of(rank) == node; });
  }
  [[nodiscard]] bool has_room(DomainId domain) const {
    return std::ranges::count(chosen_, domain, [&](Rank rank) { return layout_.domain_of(rank); }) <
           share_;
  }

  const Layout& layout_;
  const KademliaId target_;
  const absl::FunctionRef<bool(Rank)> eligible_;
  const std::optional<DomainId> down_;
  uint32_t share_ = layout_.domain_share();
  Placement chosen_;
};

}  // namespace

Placement place(const Layout& layout, RangeId range, absl::FunctionRef<bool(Rank)> eligible,
                std::optional<DomainId> down) {
  return Chooser(layout, range, eligible, down).choose();
}

}  // namespace holdfast::core
