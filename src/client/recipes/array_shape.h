#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "wire/excerpt.h"

// The arithmetic of arrays: which bytes a slice selects, and where they go. Every function throws
// std::invalid_argument for a shape or a slice that makes no sense.
namespace holdfast::core {

inline constexpr size_t kMaxDimensions = 32;

struct ArrayShape {
  std::string type;  // A letter and the bytes of an element, such as "f8", and perhaps a unit.
  bool is_column_major = false;
  std::vector<uint64_t> extents;

  [[nodiscard]] uint64_t element_bytes() const;
  [[nodiscard]] uint64_t bytes() const;
  bool operator==(const ArrayShape&) const = default;
  HOLDFAST_FIELDS(type, is_column_major, extents)
};

// What to take of one axis, by Python's rules.
struct AxisSlice {
  enum class Kind : uint8_t { kRange, kIndex, kEllipsis };

  Kind kind = Kind::kRange;
  int64_t start = 0;
  int64_t stop = INT64_MAX;
  int64_t step = 1;
};

// Copies a slice of a stored array into a dense one, a piece of the stored bytes at a time.
class Selection {
 public:
  Selection(const ArrayShape& stored, std::span<const AxisSlice> slices, bool as_column_major);

  [[nodiscard]] const ArrayShape& shape() const { return shape_; }
  // The selected bytes of the stored array.
  [[nodiscard]] Excerpt excerpt() const;
  // The same selection, for copying from that excerpt in place of the stored array.
  [[nodiscard]] Selection of_excerpt() const;
  // For a range of an array of bytes: only the runs within it. They must span the range, or else
  // nothing is selected.
  void keep_only(const Excerpt& runs);
  // `piece` is whole elements of the stored array, from `offset` on.
  void copy(uint64_t offset, std::string_view piece, char* out) const;

 private:
  struct Axis {
    int64_t count = 0;
    int64_t from_stride = 0;  // In bytes, and above 0.
    int64_t to_stride = 0;
    int64_t reach = 0;  // From a place on this axis to the last element that it selects.
  };
  struct Window {
    int64_t begin = 0;
    int64_t end = 0;
  };

  void simplify();
  template <class Visit>
  void visit_rows(size_t depth, int64_t from, int64_t to, Window window, const Visit& visit) const;

  ArrayShape shape_;
  int64_t element_bytes_;
  std::vector<Axis> axes_;  // By falling `from_stride`.
  int64_t first_from_ = 0;
  int64_t first_to_ = 0;
};

int64_t span_of(const Excerpt& runs);          // From the first byte to the last.
std::string to_text(const ArrayShape& shape);  // Such as "f8 (64, 32)".

}  // namespace holdfast::core
