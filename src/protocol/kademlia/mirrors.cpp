#include "protocol/kademlia/mirrors.h"

#include <algorithm>
#include <numeric>
#include <span>

#include "protocol/kademlia/scatter.h"

namespace holdfast::core {
namespace {

constexpr uint32_t kRun = 8;

}  // namespace

Mirrors::Mirrors(const Layout& layout, const IdOrder& order) : keys_(layout.size()) {
  for (NodeId node; node.value < layout.node_count(); node = node.next()) {
    uint32_t plane = 0;
    for (const Rank rank : layout.ranks_of(node)) {
      keys_[layout.place_of(rank)] = order.columns[node.value] ^ (plane++ % kRun);
    }
  }
}

void Mirrors::line_up(const Layout& layout, Block block, uint32_t bits_left, Lines& lines) const {
  if (bits_left > 0 && block.size() > 1) {
    line_up(layout, layout.half(block, false), bits_left - 1, lines);
    line_up(layout, layout.half(block, true), bits_left - 1, lines);
    return;
  }
  const auto line = std::span(lines.places).subspan(block.begin, block.size());
  std::iota(line.begin(), line.end(), block.begin);
  std::ranges::sort(line, {}, [&](uint32_t place) { return std::pair(keys_[place], place); });
  for (uint32_t position = block.begin; position < block.end; ++position) {
    lines.positions[lines.places[position]] = position;
  }
}

uint32_t Mirrors::mirror(const Layout& layout, uint32_t place, Block own, Block other,
                         uint32_t bits) const {
  Lines& lines = lines_[bits];
  if (lines.places.empty()) {
    lines.places.resize(layout.size());
    lines.positions.resize(layout.size());
    line_up(layout, layout.root(), bits, lines);
  }
  const uint64_t offset = lines.positions[place] - own.begin;
  // The shorter line is stretched over the longer. Where that leaves gaps differs for each pair of
  // blocks, so that no rank is the contact of two in many of them.
  const uint64_t shorter = std::min(own.size(), other.size());
  const uint32_t longer = std::max(own.size(), other.size());
  const auto [low, high] = std::minmax(own.begin, other.begin);
  const uint64_t phase = scatter((uint64_t{low} << 32) | high, longer);
  const uint64_t match = own.size() == shorter
                             ? (offset * longer + phase) / shorter
                             : (std::max((offset + 1) * shorter, phase + 1) - phase - 1) / longer;
  return lines.places[other.begin + match];
}

}  // namespace holdfast::core
