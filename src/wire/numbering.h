#pragma once

#include <algorithm>

#include "base/types.h"

namespace holdfast::core {

// How the program's ranks map to the store's, in a job where only the first few of each node store.
// The store numbers its storers first, so routing and replication see a job of only those. The thin
// ranks follow. A program's number appears only in the API.
struct Numbering {
  uint32_t size = 0;  // The program's. All three are 0 if every rank stores.
  uint32_t per_node = 0;
  uint32_t storers_per_node = 0;

  [[nodiscard]] bool has_thin_ranks() const { return size != 0; }
  [[nodiscard]] uint32_t thin_per_node() const { return per_node - storers_per_node; }
  [[nodiscard]] uint32_t storers() const {
    if (!has_thin_ranks()) return 0;
    return size / per_node * storers_per_node + std::min(size % per_node, storers_per_node);
  }
  [[nodiscard]] uint32_t thin_ranks() const { return size - storers(); }
  [[nodiscard]] bool is_thin(Rank rank) const {
    return rank.value >= storers() && rank.value < size;
  }

  [[nodiscard]] Rank in_store(uint32_t programs) const {
    if (!has_thin_ranks()) return {programs};
    const uint32_t node = programs / per_node;
    const uint32_t seat = programs % per_node;
    if (seat < storers_per_node) return {node * storers_per_node + seat};
    return {first_thin_of(node).value + seat - storers_per_node};
  }
  [[nodiscard]] uint32_t in_program(Rank rank) const {
    if (!has_thin_ranks()) return rank.value;
    const uint32_t node = node_of(rank);
    const uint32_t seat = is_thin(rank) ? storers_per_node + rank.value - first_thin_of(node).value
                                        : rank.value % storers_per_node;
    return node * per_node + seat;
  }

  // The rest is only for a job that has thin ranks. Nodes are counted as at the launch.
  [[nodiscard]] uint32_t node_of(Rank rank) const {
    return is_thin(rank) ? (rank.value - storers()) / thin_per_node()
                         : rank.value / storers_per_node;
  }
  [[nodiscard]] Rank first_storer_of(uint32_t node) const {
    return {std::min(node * storers_per_node, storers())};
  }
  [[nodiscard]] Rank first_thin_of(uint32_t node) const {
    return {std::min(storers() + node * thin_per_node(), size)};
  }
  // The storer that a thin rank is dealt to.
  [[nodiscard]] Rank home_of(Rank thin) const {
    const uint32_t node = node_of(thin);
    return {first_storer_of(node).value +
            (thin.value - first_thin_of(node).value) % storers_per_node};
  }

  bool operator==(const Numbering&) const = default;
  HOLDFAST_FIELDS(size, per_node, storers_per_node)
};

}  // namespace holdfast::core
