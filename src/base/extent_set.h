#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <utility>

namespace holdfast::core {

// The addresses from `begin` up to `end`.
struct Extent {
  uintptr_t begin = 0;
  uintptr_t end = 0;
  [[nodiscard]] size_t size() const { return end - begin; }
};

// Free addresses, kept as the fewest extents.
class ExtentSet {
 public:
  explicit ExtentSet(size_t page_bytes) : page_bytes_(page_bytes) {}

  // Returns the extent that it became part of.
  Extent add(Extent extent) {
    for (const auto& neighbour : {ending_at(extent.begin), starting_at(extent.end)}) {
      if (!neighbour) continue;
      remove(*neighbour);
      extent = {std::min(extent.begin, neighbour->begin), std::max(extent.end, neighbour->end)};
    }
    insert(extent);
    return extent;
  }

  // `part` lies within one extent.
  void remove(Extent part) {
    const auto found = std::prev(ends_.upper_bound(part.begin));
    const Extent whole{found->first, found->second};
    ends_.erase(found);
    by_size_.erase({whole.size(), whole.begin});
    bytes_ -= whole.size();
    ragged_bytes_ -= ragged_bytes(whole);
    insert({whole.begin, part.begin});
    insert({part.end, whole.end});
  }

  // The smallest extent of at least `size` bytes.
  [[nodiscard]] std::optional<Extent> best_fit(size_t size) const {
    const auto found = by_size_.lower_bound({size, 0});
    if (found == by_size_.end()) return std::nullopt;
    return Extent{found->second, found->second + found->first};
  }

  [[nodiscard]] std::optional<Extent> starting_at(uintptr_t begin) const {
    const auto found = ends_.find(begin);
    if (found == ends_.end()) return std::nullopt;
    return Extent{begin, found->second};
  }

  [[nodiscard]] std::optional<Extent> ending_at(uintptr_t end) const {
    auto found = ends_.lower_bound(end);
    if (found == ends_.begin() || (--found)->second != end) return std::nullopt;
    return Extent{found->first, end};
  }

  [[nodiscard]] size_t bytes() const { return bytes_; }
  // Those that share their page with addresses that are not free.
  [[nodiscard]] size_t ragged_bytes() const { return ragged_bytes_; }
  [[nodiscard]] size_t ragged_bytes(Extent extent) const {
    const size_t mask = page_bytes_ - 1;
    return std::min(extent.size(), (-extent.begin & mask) + (extent.end & mask));
  }

 private:
  void insert(Extent extent) {
    if (extent.size() == 0) return;
    ends_.emplace(extent.begin, extent.end);
    by_size_.emplace(extent.size(), extent.begin);
    bytes_ += extent.size();
    ragged_bytes_ += ragged_bytes(extent);
  }

  absl::btree_map<uintptr_t, uintptr_t> ends_;  // By where they begin.
  absl::btree_set<std::pair<size_t, uintptr_t>> by_size_;
  size_t page_bytes_;
  size_t bytes_ = 0;
  size_t ragged_bytes_ = 0;
};

}  // namespace holdfast::core
