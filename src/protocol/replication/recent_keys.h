#pragma once

#include <string_view>

#include "protocol/storage/table.h"

namespace holdfast::core {

// The keys that have been stored or erased since a copy that is not whole began to follow the log.
// Only for these is its table known to be right: any other row may be missing, or left from long
// ago. Each key has a place in the log, and was last written there or later.
class RecentKeys {
 public:
  void note(std::string_view key, Sequence place) {
    if (!has(key, place)) places_.store(key, place, {});
  }
  [[nodiscard]] bool has(std::string_view key, Sequence first) const {
    const std::optional<Row> row = places_.find(key);
    return row && row->version() >= first;
  }
  // As Table::walk, with each key and its place.
  void walk(Cursor from, absl::FunctionRef<bool(std::string_view, Sequence)> visit) const {
    places_.walk(from, [&](uint64_t, const Row& row) { return visit(row.key(), row.version()); });
  }
  [[nodiscard]] Table take_memory() && { return std::move(places_); }  // To be freed in steps.
  [[nodiscard]] size_t memory_bytes() const { return places_.memory_bytes(); }

 private:
  Table places_;  // A row's version is the place, and it has no value.
};

}  // namespace holdfast::core
