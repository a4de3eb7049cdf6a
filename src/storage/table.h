#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string_view>

#include "wire/types.h"
#include "wire/value.h"

namespace holdfast::core {

// A key's place in every table's order. It is the same on all ranks.
uint64_t position_of(std::string_view key);

// One stored key. It is valid until the table next changes.
class Row {
 public:
  [[nodiscard]] std::string_view key() const;
  [[nodiscard]] Version version() const;
  [[nodiscard]] size_t value_size() const;
  [[nodiscard]] Value value() const;  // Shares a large value and copies a small one.
};

// One range's keys in memory. No operation takes time that grows with the table.
class Table {
 public:
  Table();
  Table(Table&& other) noexcept;
  Table& operator=(Table&& other) noexcept;
  ~Table();

  [[nodiscard]] std::optional<Row> find(std::string_view key) const;
  void store(std::string_view key, Version version, const Value& value);
  bool erase(std::string_view key);

  // Visits the rows at positions from `from` on, in rising order, until `visit` returns false.
  void walk(uint64_t from, absl::FunctionRef<bool(uint64_t position, const Row&)> visit) const;

  [[nodiscard]] size_t size() const;
  [[nodiscard]] size_t data_bytes() const;    // Keys and values.
  [[nodiscard]] size_t memory_bytes() const;  // With all overhead.
};

}  // namespace holdfast::core
