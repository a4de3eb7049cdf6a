#include "base/row_sums.h"

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace holdfast::core {
namespace {

// Their sums stay in registers, of which AVX2 has 16.
constexpr size_t kMostTargetsInAPass = 9;

void sum_bytes(const RowSums& sums, size_t from) {
  const size_t count = sums.sources.size();
  for (size_t target = 0; target < sums.targets.size(); ++target) {
    for (size_t at = from; at < sums.size; ++at) {
      uint8_t sum = 0;
      for (size_t source = 0; source < count; ++source) {
        const FactorTable& table = sums.factors[target * count + source];
        const uint8_t byte = sums.sources[source][at];
        sum ^= table.low[byte & 15] ^ table.high[byte >> 4];
      }
      sums.targets[target][at] = sum;
    }
  }
}

#if defined(__x86_64__)
#define HOLDFAST_VECTOR_CODE [[gnu::target("avx2")]]
using ByteVector [[gnu::vector_size(32)]] = uint8_t;

HOLDFAST_VECTOR_CODE ByteVector look_up_halves(const uint8_t* table, ByteVector halves) {
  const __m128i products = _mm_loadu_si128(reinterpret_cast<const __m128i*>(table));
  return ByteVector(_mm256_shuffle_epi8(_mm256_broadcastsi128_si256(products), __m256i(halves)));
}
#else
#define HOLDFAST_VECTOR_CODE
using ByteVector [[gnu::vector_size(16)]] = uint8_t;

ByteVector look_up_halves(const uint8_t* table, ByteVector halves) {
  ByteVector products{};
  std::memcpy(&products, table, sizeof products);
  return __builtin_shuffle(products, halves);
}
#endif

// A pass has a fixed number of targets, and returns how many bytes of each it has done.
template <size_t Targets>
struct ShufflePass {
  HOLDFAST_VECTOR_CODE static size_t run(RowSums sums) {
    const size_t count = sums.sources.size();
    size_t at = 0;
    for (; at + sizeof(ByteVector) <= sums.size; at += sizeof(ByteVector)) {
      ByteVector sum[Targets] = {};  // NOLINT(*-avoid-c-arrays): a template drops its attribute.
      for (size_t source = 0; source < count; ++source) {
        ByteVector bytes{};
        std::memcpy(&bytes, sums.sources[source] + at, sizeof bytes);
#pragma GCC unroll 9
        for (size_t target = 0; target < Targets; ++target) {
          const FactorTable& table = sums.factors[target * count + source];
          sum[target] ^= look_up_halves(table.low.data(), bytes & 15) ^
                         look_up_halves(table.high.data(), bytes >> 4);
        }
      }
#pragma GCC unroll 9
      for (size_t target = 0; target < Targets; ++target) {
        const ByteVector bytes = sum[target];
        std::memcpy(sums.targets[target] + at, &bytes, sizeof bytes);
      }
    }
    return at;
  }
};

#if defined(__x86_64__)
// By factor, the matrix of bits that multiplies a byte by it. Its highest byte gives bit 0.
const std::array<uint64_t, 256>& bit_matrices() {
  static const auto matrices = [] {
    std::array<uint64_t, 256> all{};
    for (size_t factor = 0; factor < all.size(); ++factor) {
      for (int in = 0; in < 8; ++in) {
        const uint64_t product =
            field_product(static_cast<uint8_t>(factor), static_cast<uint8_t>(1 << in));
        for (int out = 0; out < 8; ++out) {
          all[factor] |= (product >> out & 1) << (8 * (7 - out) + in);
        }
      }
    }
    return all;
  }();
  return matrices;
}

template <size_t Targets>
struct AffinePass {
  [[gnu::target("avx512f,avx512bw,gfni")]] static size_t run(RowSums sums) {
    const std::array<uint64_t, 256>& matrices = bit_matrices();
    const size_t count = sums.sources.size();
    size_t at = 0;
    for (; at + sizeof(__m512i) <= sums.size; at += sizeof(__m512i)) {
      __m512i sum[Targets] = {};  // NOLINT(*-avoid-c-arrays): a template drops its attribute.
      for (size_t source = 0; source < count; ++source) {
        const __m512i bytes = _mm512_loadu_si512(sums.sources[source] + at);
#pragma GCC unroll 9
        for (size_t target = 0; target < Targets; ++target) {
          const uint64_t matrix = matrices[sums.factors[target * count + source].low[1]];
          sum[target] ^= _mm512_gf2p8affine_epi64_epi8(
              bytes, _mm512_set1_epi64(static_cast<int64_t>(matrix)), 0);
        }
      }
#pragma GCC unroll 9
      for (size_t target = 0; target < Targets; ++target) {
        _mm512_storeu_si512(sums.targets[target] + at, sum[target]);
      }
    }
    return at;
  }
};
#else
template <size_t Targets>
using AffinePass = ShufflePass<Targets>;
#endif

template <template <size_t> class Pass>
size_t run_pass(const RowSums& sums) {
  static constexpr auto kByTargets = []<size_t... kLess>(std::index_sequence<kLess...>) {
    return std::array{&Pass<kLess + 1>::run...};
  }
  (std::make_index_sequence<kMostTargetsInAPass>());
  return kByTargets[sums.targets.size() - 1](sums);
}

}  // namespace

SumKernel best_sum_kernel() {
#if defined(__x86_64__)
  if (!__builtin_cpu_supports("avx2")) return SumKernel::kBytes;
  if (__builtin_cpu_supports("gfni") && __builtin_cpu_supports("avx512bw")) {
    return SumKernel::kAffine;
  }
#endif
  return SumKernel::kShuffles;
}

void sum_rows(const RowSums& sums, SumKernel kernel) {
  for (size_t first = 0; first < sums.targets.size(); first += kMostTargetsInAPass) {
    const size_t count = std::min(sums.targets.size() - first, kMostTargetsInAPass);
    const RowSums pass{sums.factors.subspan(first * sums.sources.size()), sums.sources,
                       sums.targets.subspan(first, count), sums.size};
    size_t done = 0;
    if (kernel == SumKernel::kShuffles) done = run_pass<ShufflePass>(pass);
    if (kernel == SumKernel::kAffine) done = run_pass<AffinePass>(pass);
    sum_bytes(pass, done);
  }
}

}  // namespace holdfast::core
