#pragma once

#include <absl/container/inlined_vector.h>

#include <string_view>

#include "base/block_pool.h"
#include "base/types.h"
#include "base/value.h"

namespace holdfast::core {

// A key's place in every table's order. It is the same on all ranks.
uint64_t position_of(std::string_view key);

// A point in that order. Any number of keys may share a position, and are then ordered by their
// bytes.
struct Cursor {
  uint64_t position = 0;
  std::string_view key;

  // The start, for no key.
  static Cursor at(std::string_view key) { return {key.empty() ? 0 : position_of(key), key}; }
  auto operator<=>(const Cursor&) const = default;
};

// One stored key. It is valid until the table next changes.
class Row {
 public:
  [[nodiscard]] std::string_view key() const { return key_; }
  [[nodiscard]] Version version() const { return version_; }
  [[nodiscard]] size_t value_size() const { return value_size_; }
  [[nodiscard]] Value value() const;  // Shares a large value and copies a small one.

 private:
  friend class Leaf;

  // A record is: a 4-byte word; varints for the sizes of key and value, the generation and the
  // sequence; the key; and the value if it is packed. The word is a packed value's checksum, or
  // else the value's number among the leaf's shared values.
  using Record = absl::InlinedVector<char, 512>;
  static constexpr size_t kMaxPackedBytes = BlockPool::kLeastBlockBytes - 1;

  static Record record_of(std::string_view key, Version version, const Value& value);
  Row(const char* record, const Value* shared_values);

  [[nodiscard]] bool packed() const { return value_size_ <= kMaxPackedBytes; }
  [[nodiscard]] std::string_view record() const {
    return {record_, key_.data() + key_.size() + (packed() ? value_size_ : 0)};
  }

  const char* record_;
  const Value* shared_values_;
  std::string_view key_;
  Version version_ = 0;
  size_t value_size_ = 0;
  uint32_t word_ = 0;
};

}  // namespace holdfast::core
