#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/types.h"
#include "base/value.h"
#include "protocol/storage/head_index.h"
#include "protocol/storage/prefix_tally.h"
#include "protocol/storage/row.h"

namespace holdfast::core {

class KeyIndex;

// One range's keys in memory. No operation moves more than one leaf, however large the table.
class Table {
 public:
  Table();
  Table(Table&& other) noexcept;
  Table& operator=(Table&& other) noexcept;
  ~Table();

  [[nodiscard]] std::optional<Row> find(std::string_view key) const;
  void store(std::string_view key, Version version, const Value& value);
  bool erase(std::string_view key);
  // Several times faster than one by one, if the keys are in the order of a walk.
  void erase_all(std::span<const std::string_view> keys);

  // Visits the rows from `from` on, in rising order, until `visit` returns false.
  using Visitor = absl::FunctionRef<bool(uint64_t position, const Row&)>;
  void walk(Cursor from, Visitor visit) const;
  void walk(uint64_t position, Visitor visit) const { walk(Cursor{position}, visit); }
  // Visits the keys for which is_upload_key holds, without a look at any other.
  void walk_upload_keys(absl::FunctionRef<void(const std::string&)> visit) const;
  [[nodiscard]] const HeadIndex& heads() const;
  [[nodiscard]] bool may_have_whole_blocks() const;

  // The keys in the order of their bytes. Null until extend_index has been through all rows. From
  // its first call, a key that is added or erased pays for the index, and an overwrite does not.
  [[nodiscard]] const KeyIndex* index() const;
  void extend_index(size_t rows);
  void drop_index();
  struct IndexSize {
    size_t keys = 0;
    size_t bytes = 0;  // Not part of memory_bytes.
  };
  [[nodiscard]] IndexSize index_size() const;

  // Frees a few thousand rows, and returns whether any are left. The table is then good for nothing
  // else. Freeing gigabytes at once would silence the rank.
  bool free_some();

  // From now on it sums the rows under each of these prefixes, if there are any.
  void tally(std::span<const PrefixLimit> limits, uint32_t copies);
  [[nodiscard]] int64_t tallied(size_t prefix) const { return tally_ ? tally_->bytes(prefix) : 0; }

  [[nodiscard]] size_t size() const;
  [[nodiscard]] size_t data_bytes() const;    // Keys and values.
  [[nodiscard]] size_t memory_bytes() const;  // With all overhead.
  // As data_bytes, with coded blocks in place of their heads.
  [[nodiscard]] size_t whole_bytes() const {
    return data_bytes() - heads().head_bytes() + heads().coded_bytes();
  }

 private:
  struct State;

  [[nodiscard]] PrefixTally::Change change_of(std::string_view key, const Value* next) const;

  std::unique_ptr<PrefixTally> tally_;
  std::unique_ptr<State> state_;  // Null while the table is empty.
};

}  // namespace holdfast::core
