#pragma once

#include <optional>

#include "base/block_pool.h"
#include "base/erasure.h"

namespace holdfast::core {

constexpr uint64_t memory_of_fragment(uint64_t size) {
  constexpr uint64_t kOverheadBytes = 192;
  return size == 0 ? 0 : kOverheadBytes + round_up(size, BlockPool::kGranuleBytes);
}

// The memory that one value takes, without its key and the tables that list it.
struct Price {
  uint32_t ranks = 0;
  uint64_t on_each = 0;

  [[nodiscard]] uint64_t total() const { return ranks * on_each; }
};

// `code` is that of the keepers that are left, or nothing if they keep whole copies.
inline Price price_of(uint64_t size, uint32_t copies, std::optional<Code> code) {
  if (!code || size <= kMostLoggedBytes) return {copies, size};
  return {code->rows(), fragment_size(size, code->data)};
}

}  // namespace holdfast::core
