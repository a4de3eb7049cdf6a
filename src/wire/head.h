#pragma once

#include <bit>
#include <optional>
#include <vector>

#include "base/erasure.h"

// A coded block is a stripe of fragments, one for each row of the code, on ranks called keepers.
// The range's log and table hold only its head. See journal/coding.md.
namespace holdfast::core {

// No two stripes have the same name, so fragments of different writes never mix.
struct StripeName {
  Member maker;  // The primary that chose the keepers.
  uint64_t serial = 0;

  auto operator<=>(const StripeName&) const = default;
  HOLDFAST_FIELDS(maker, serial)
};

// Some rows of a stripe.
struct RowSet {
  uint32_t bits = 0;
  static_assert(kMostRows == 32);

  static RowSet all() { return {UINT32_MAX}; }
  [[nodiscard]] bool has(uint32_t row) const { return (bits >> row & 1U) != 0; }
  [[nodiscard]] uint32_t size() const { return std::popcount(bits); }
  void add(uint32_t row) { bits |= 1U << row; }
  void remove(uint32_t row) { bits &= ~(1U << row); }
  bool operator==(const RowSet&) const = default;
  HOLDFAST_FIELDS(bits)
};

struct Head {
  struct Fragment {
    Member keeper;
    uint32_t checksum = 0;
    HOLDFAST_FIELDS(keeper, checksum)
  };

  StripeName name;
  uint32_t size = 0;      // Of the block.
  uint32_t kept = 0;      // Of each fragment, as in Value::hollow.
  uint32_t checksum = 0;  // These two are the block's, as in Value.
  uint64_t digest = 0;
  uint32_t data_rows = 0;  // Any so many rows give the block. The first ones are its slices.
  std::vector<Fragment> rows;
  RowSet sure;  // Their keepers had confirmed them when the head was ordered.
  HOLDFAST_FIELDS(name, size, kept, checksum, digest, data_rows, rows, sure)

  [[nodiscard]] Code code() const {
    return {static_cast<uint8_t>(data_rows), static_cast<uint8_t>(rows.size() - data_rows)};
  }
  [[nodiscard]] uint32_t fragment_bytes() const {
    return static_cast<uint32_t>(fragment_size(size, data_rows));
  }
  template <class Predicate>
  [[nodiscard]] RowSet rows_where(Predicate holds) const {
    RowSet found;
    for (uint32_t row = 0; row < rows.size(); ++row) {
      if (holds(row)) found.add(row);
    }
    return found;
  }
  [[nodiscard]] bool is_well_formed() const {
    return size > kMostLoggedBytes && size <= 2 * kMaxValueBytes && kept <= size && data_rows > 0 &&
           data_rows < rows.size() && data_rows <= kMostDataRows && rows.size() <= kMostRows;
  }
};

// A head is stored and sent as a value for which is_head() holds.
Value value_of(const Head& head);
std::optional<Head> head_in(const Value& value);  // Nothing for any other value.
// The size that the user sees.
size_t whole_size_of(const Value& value);

}  // namespace holdfast::core
