#pragma once

#include <absl/container/inlined_vector.h>

#include <string_view>

#include "base/block_pool.h"
#include "base/types.h"
#include "base/value.h"
#include "wire/head.h"

namespace holdfast::core {

inline constexpr size_t kRowOverheadBytes = 32;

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
  // The value of a coded block's row is its head, and only whole_size() is that of the block.
  [[nodiscard]] bool is_head() const { return is_head_; }
  [[nodiscard]] size_t value_size() const { return value_size_; }
  [[nodiscard]] size_t whole_size() const {
    return is_head_ ? whole_size_of(value()) : value_size_;
  }
  [[nodiscard]] std::optional<Head> head() const {
    return is_head_ ? head_in(value()) : std::nullopt;
  }
  [[nodiscard]] std::optional<StripeName> stripe() const;
  [[nodiscard]] Value value() const;  // Shares a large value and copies a small one.

 private:
  friend class Leaf;

  // A record is: a 4-byte word; varints for the sizes of key and value, the generation and the
  // sequence; the key; and the value if it is packed. The word is a packed value's checksum, or
  // else the value's number among the leaf's shared values. A head adds kHeadFlag to the key's
  // size.
  using Record = absl::InlinedVector<char, 512>;
  static constexpr size_t kMaxPackedBytes = BlockPool::kLeastBlockBytes - 1;
  static constexpr size_t kHeadFlag = size_t{1} << 20;
  static_assert(kMostHeadBytes <= kMaxPackedBytes);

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
  bool is_head_ = false;
};

}  // namespace holdfast::core
