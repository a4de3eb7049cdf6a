#pragma once

#include <array>
#include <vector>

#include "protocol/kademlia/groups.h"

namespace holdfast::core {

// Chooses preferred contacts in a job of several sections, so that all the ranks of a node choose
// theirs on the same few nodes. A kernel keeps only so many neighbours, 1,024 by default.
//
// Each block's ranks are lined up by their nodes' columns, and ranks at the same position are each
// other's contacts. Within a run of 8 columns each plane has another order. So a node reaches 8
// nodes of each section, and the contacts of one rank are all on different nodes.
class Mirrors {
 public:
  Mirrors(const Layout& layout, const IdOrder& order);

  // See Layout::mirror.
  [[nodiscard]] uint32_t mirror(const Layout& layout, uint32_t place, Block own, Block other,
                                uint32_t bits) const;

 private:
  // The blocks of one depth, each lined up. Only the depths that routes use are ever built.
  struct Lines {
    std::vector<uint32_t> places;     // By position.
    std::vector<uint32_t> positions;  // By place.
  };

  void line_up(const Layout& layout, Block block, uint32_t bits_left, Lines& lines) const;

  std::vector<uint32_t> keys_;           // By place.
  mutable std::array<Lines, 65> lines_;  // By depth. Only the thread that routes uses them.
};

}  // namespace holdfast::core
