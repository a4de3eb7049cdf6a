#include "protocol/kademlia/capacity.h"

#include <algorithm>
#include <numeric>

#include "protocol/kademlia/odds.h"

namespace holdfast::core {

uint64_t safe_capacity(const Layout& layout, std::span<const uint64_t> budgets) {
  constexpr size_t kFailures = 2;
  if (layout.node_count() < kHoldersToServe + kFailures || std::ranges::count(budgets, 0) > 0) {
    return 0;
  }
  std::vector<double> room(layout.node_count());
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    room[layout.node_of(rank).value] += static_cast<double>(for_user_data(budgets[rank.value]));
  }
  const double usual = std::accumulate(room.begin(), room.end(), 0.0) / layout.copies();

  // A node holds one copy at most, so the others need room for the remaining ones.
  std::ranges::sort(room, std::greater{});
  double capacity = usual;
  for (uint32_t copy = 0; copy < kHoldersToServe; ++copy) {
    const double others = std::accumulate(room.begin() + kFailures + copy, room.end(), 0.0);
    capacity = std::min(capacity, others * kOverdraft / (kHoldersToServe - copy));
  }
  return capacity < usual ? static_cast<uint64_t>(capacity) : 0;
}

}  // namespace holdfast::core
