#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <vector>

#include "protocol/storage/arena.h"
#include "protocol/storage/row.h"

namespace holdfast::core {

using RowVisitor = absl::FunctionRef<bool(uint64_t position, const Row&)>;

// One page of a Table: the rows whose positions share their first `depth` bits. If too many keys
// collide for one leaf, it is a consecutive part of those rows.
class Leaf {
 public:
  // `first_key` is empty, unless an earlier leaf has the same first bits.
  Leaf(int depth, std::string_view first_key) : depth_(depth), first_key_(first_key) {}

  [[nodiscard]] std::optional<Row> find(uint64_t position, std::string_view key) const;
  // Returns false, with no row changed, if the leaf is too full.
  bool store(uint64_t position, std::string_view key, Version version, const Value& value);
  bool erase(uint64_t position, std::string_view key);
  // The two halves of erase, for many rows at once. Call tidy before any other change.
  bool remove(uint64_t position, std::string_view key);
  void tidy();
  // Returns false if `visit` did. `from` has one of this leaf's positions.
  bool walk(Cursor from, RowVisitor visit) const;
  [[nodiscard]] Cursor middle() const { return Cursor::at(row_at(size() / 2).key()); }

  // Looks at shared value `number`, and moves it if that frees memory. Returns the bytes moved, or
  // nothing past the last. No row changes.
  std::optional<size_t> defragment(size_t number);

  // For splits and merges: copies another leaf's row, which sorts after all rows here.
  void append(uint64_t position, const Row& row);
  void reserve(size_t rows, size_t record_bytes);

  [[nodiscard]] std::string_view first_key() const { return first_key_; }
  [[nodiscard]] int depth() const { return depth_; }
  [[nodiscard]] size_t size() const { return index_.size(); }
  [[nodiscard]] size_t record_bytes() const { return arena_.size() - hole_bytes_; }
  [[nodiscard]] size_t fill_percent() const;
  [[nodiscard]] size_t data_bytes() const { return data_bytes_; }
  [[nodiscard]] size_t memory_bytes() const;

 private:
  // The bits of a row's position that follow the shared ones, then its record's offset.
  using Slot = uint32_t;

  struct Hole {
    uint32_t offset;
    uint32_t size;
  };

  // Where a key's slot is, or else where it belongs.
  struct Place {
    size_t index;
    bool found;
  };

  [[nodiscard]] Slot tag_of(uint64_t position) const;
  [[nodiscard]] Row row_at(size_t index) const;
  [[nodiscard]] size_t first_with(Slot tag) const;
  [[nodiscard]] Place locate(uint64_t position, std::string_view key) const;
  [[nodiscard]] Place bisect(size_t first, Cursor wanted) const;
  uint32_t make_room(size_t size);
  void write(uint32_t offset, std::string_view record, const Value& value);
  void forget(const Row& row);
  void add_hole(size_t offset, size_t size);
  void make_hole(const Row& row);
  void compact();

  std::vector<Slot> index_;  // In the order of (position, key).
  Arena arena_;
  int depth_;
  uint32_t hole_bytes_ = 0;
  std::vector<Value> shared_values_;
  std::vector<uint16_t> unused_values_;
  std::vector<Hole> holes_;
  size_t data_bytes_ = 0;
  size_t shared_memory_bytes_ = 0;
  std::string first_key_;
};

}  // namespace holdfast::core
