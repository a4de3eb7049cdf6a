#pragma once

#include <vector>

#include "protocol/kademlia/layout.h"

namespace holdfast::core {

// A fixed circular order of all ranks, in which neighbours are in different domains and on
// different nodes as far as the hardware allows. Heartbeats travel forward along it.
class Ring {
 public:
  explicit Ring(const Layout& layout);

  [[nodiscard]] uint32_t position(Rank rank) const { return position_[rank.value]; }
  // `steps` is at most the number of ranks.
  [[nodiscard]] Rank after(Rank rank, uint32_t steps) const {
    return order_[(size_t{position_[rank.value]} + steps) % order_.size()];
  }
  [[nodiscard]] Rank before(Rank rank, uint32_t steps) const {
    return after(rank, static_cast<uint32_t>(order_.size()) - steps);
  }
  [[nodiscard]] uint32_t steps(Rank from, Rank to) const {
    const auto size = static_cast<uint32_t>(order_.size());
    return (position_[to.value] + size - position_[from.value]) % size;
  }

 private:
  std::vector<Rank> order_;
  std::vector<uint32_t> position_;
};

class View;

// Who gets `rank`'s heartbeats: the next rank that is up and, if that one would fail with its
// domain, also the next in another domain.
Members watchers_of(const View& view, Rank rank);
// The inverse, for a rank that is up.
Members watched_by(const View& view, Rank watcher);

}  // namespace holdfast::core
