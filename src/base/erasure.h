#pragma once

#include <optional>
#include <vector>

#include "base/checksum.h"
#include "base/galois_field.h"
#include "base/types.h"
#include "base/value.h"

namespace holdfast::core {

inline constexpr uint32_t kMostDataRows = 16;
inline constexpr uint32_t kMostRows = 32;

// A Reed-Solomon code. A value is cut into `data` equal rows, and `parity` more are computed from
// them. Any `data` of these fragments give the value back.
struct Code {
  uint8_t data = 0;
  uint8_t parity = 0;

  [[nodiscard]] constexpr uint32_t rows() const { return uint32_t{data} + parity; }
  constexpr auto operator<=>(const Code&) const = default;
  HOLDFAST_FIELDS(data, parity)
};

// The size of each fragment of a value: a whole number of cache lines, padded with zeros.
constexpr size_t fragment_size(size_t value_size, uint32_t data_rows) {
  constexpr size_t kLine = 64;
  return (value_size + kLine * data_rows - 1) / (kLine * data_rows) * kLine;
}

struct Fragment {
  uint8_t row = 0;
  Value bytes;
};

// Computes some rows of a code from others, a range of bytes at a time.
class RowProduct {
 public:
  struct Row {
    uint8_t number = 0;
    const char* bytes = nullptr;
  };

  RowProduct() = default;
  // The code has as many data rows as there are `sources`. No row may appear twice.
  RowProduct(std::vector<Row> sources, std::vector<Row> targets);
  void compute(size_t offset, size_t size);

 private:
  std::vector<FactorTable> tables_;
  std::vector<Row> sources_;
  std::vector<Row> targets_;
};

// Cuts a value into fragments. A step covers about kCacheStepBytes of the value, so that a large
// one need not hold up the event loop. A hollow value gives hollow fragments.
class FragmentEncoder {
 public:
  // Throws std::invalid_argument for an empty value or a code past the limits, and std::bad_alloc.
  FragmentEncoder(const Value& value, Code code);

  bool step();  // Returns whether all is done.
  // Does any steps that are left, and returns the fragments by row, each with its checksum. Data
  // rows share the value's bytes, so store Value::compact() of them.
  std::vector<Value> finish();

 private:
  std::vector<Value> rows_;
  std::vector<RunningHash> hashes_;
  RowProduct parity_;
  uint32_t data_rows_ = 0;
  size_t row_bytes_ = 0;
  size_t done_bytes_ = 0;  // Of each row.
};

// Puts a value together from fragments, in steps as FragmentEncoder does.
class FragmentDecoder {
 public:
  // `size` and `checksum` are the value's. Uses the lowest `data_rows` distinct rows that have the
  // right size. Throws std::bad_alloc.
  FragmentDecoder(std::vector<Fragment> fragments, uint32_t data_rows, size_t size,
                  uint32_t checksum);

  bool step();  // Returns whether all is done.
  // Does any steps that are left, and returns the value with its digest. Nothing if there were too
  // few fragments, or if they do not give the checksum.
  std::optional<Value> finish();

 private:
  void plan_missing_rows(uint32_t data_rows);

  std::vector<Fragment> fragments_;
  std::vector<const char*> data_;  // Where each data row is, or will be computed.
  RowProduct missing_;
  size_t row_bytes_ = 0;
  size_t computed_bytes_ = 0;  // Of each missing row.
  std::span<char> out_;        // The value's bytes, unless it is hollow.
  size_t joined_bytes_ = 0;
  uint32_t checksum_ = 0;
  RunningHash hash_;
  std::optional<Value> value_;
};

}  // namespace holdfast::core
