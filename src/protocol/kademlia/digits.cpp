#include "protocol/kademlia/digits.h"

#include <cmath>
#include <optional>

namespace holdfast::core {
namespace {

constexpr uint32_t kMaxDigitBits = 12;

Digits with_links(const Layout& layout, uint32_t bits, uint32_t count) {
  double links = layout.largest_block(bits * count) - 1;
  for (uint32_t level = 1; level <= count; ++level) {
    // A rank of a small block is also the contact of the ranks that have no mirror there.
    const double buckets = (1U << bits) - 1;
    const double ratio = static_cast<double>(layout.largest_block(bits * level)) /
                         layout.smallest_block(bits * level);
    const double unmatched = buckets * (ratio - 1);
    links += buckets + unmatched + 3 * std::sqrt(unmatched);
  }
  return {bits, count, static_cast<uint32_t>(std::ceil(links))};
}

}  // namespace

Digits Digits::choose(const Layout& layout, uint32_t link_budget) {
  const uint32_t room = link_budget - std::min(link_budget, kReservedLinks);
  // Past this many bits, at most three ranks are left, and another digit would save them no link.
  uint32_t depth = 0;
  while (layout.largest_block(depth) > 3) ++depth;
  for (uint32_t count = 0; count < depth; ++count) {
    std::optional<Digits> best;
    for (uint32_t bits = 1; bits <= kMaxDigitBits && bits * count <= depth; ++bits) {
      const Digits digits = with_links(layout, bits, count);
      if (digits.links <= room && (!best || digits.links < best->links)) best = digits;
    }
    if (best) return *best;
  }
  return with_links(layout, 1, depth);
}

Block Digits::block_of(const Layout& layout, Rank rank, uint32_t digits) const {
  Block block = layout.root();
  for (uint32_t bit = 0; bit < digits * bits && block.size() > 1; ++bit) {
    block = layout.half(block, bit_of(layout.id_of(rank), bit));
  }
  return block;
}

Rank Digits::preferred_hop(const Layout& layout, Rank from, Rank target) const {
  const uint32_t shared = level(layout.id_of(from), layout.id_of(target));
  if (shared == count) return target;
  return layout.by_id()[layout.mirror(layout.place_of(from), block_of(layout, from, shared + 1),
                                      block_of(layout, target, shared + 1), (shared + 1) * bits)];
}

}  // namespace holdfast::core
