#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "base/galois_field.h"

namespace holdfast::core {

// Each target is the sum of each source times a factor, in GF(256).
struct RowSums {
  std::span<const FactorTable> factors;  // Those of the first target, then of the second, ...
  std::span<const uint8_t* const> sources;
  std::span<uint8_t* const> targets;
  size_t size = 0;  // Of each row.
};

// All give the same bytes. A processor that has one has the earlier ones too.
enum class SumKernel : uint8_t {
  kBytes,
  kShuffles,  // AVX2, or the compiler's vectors on other processors.
  kAffine,    // GFNI with AVX-512.
};
SumKernel best_sum_kernel();

// It reads the sources once for up to nine targets.
void sum_rows(const RowSums& sums, SumKernel kernel = best_sum_kernel());

}  // namespace holdfast::core
