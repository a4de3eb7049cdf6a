#include "base/galois_field.h"

#include <cstring>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace holdfast::core {
namespace {

// Powers and logarithms of 2 in GF(256), modulo x^8 + x^4 + x^3 + x^2 + 1.
struct Logarithms {
  std::array<uint8_t, 512> power{};
  std::array<uint8_t, 256> of{};

  constexpr Logarithms() {
    for (uint32_t exponent = 0, value = 1; exponent < power.size(); ++exponent) {
      power[exponent] = static_cast<uint8_t>(value);
      of[value] = static_cast<uint8_t>(exponent % 255);
      value = (value << 1) ^ (value >= 0x80 ? 0x11d : 0);
    }
  }
};
constexpr Logarithms kLogarithms;

// One target row: the sum of each source times its factor.
struct RowSum {
  const FactorTable* tables;
  const uint8_t* const* sources;
  size_t source_count;
  uint8_t* target;
  size_t size;
};

void sum_bytes(const RowSum& row, size_t from) {
  for (size_t at = from; at < row.size; ++at) {
    uint8_t sum = 0;
    for (size_t source = 0; source < row.source_count; ++source) {
      const FactorTable& table = row.tables[source];
      const uint8_t byte = row.sources[source][at];
      sum ^= table.low[byte & 15] ^ table.high[byte >> 4];
    }
    row.target[at] = sum;
  }
}

#if defined(__x86_64__)
#define HOLDFAST_VECTOR_CODE [[gnu::target("avx2")]]
using ByteVector [[gnu::vector_size(32)]] = uint8_t;

bool has_vectors() { return __builtin_cpu_supports("avx2"); }

HOLDFAST_VECTOR_CODE ByteVector look_up_halves(const uint8_t* table, ByteVector halves) {
  const __m128i products = _mm_loadu_si128(reinterpret_cast<const __m128i*>(table));
  return ByteVector(_mm256_shuffle_epi8(_mm256_broadcastsi128_si256(products), __m256i(halves)));
}
#else
#define HOLDFAST_VECTOR_CODE
using ByteVector [[gnu::vector_size(16)]] = uint8_t;

bool has_vectors() { return true; }

ByteVector look_up_halves(const uint8_t* table, ByteVector halves) {
  ByteVector products{};
  std::memcpy(&products, table, sizeof products);
  return __builtin_shuffle(products, halves);
}
#endif

// Returns how many bytes it has done.
HOLDFAST_VECTOR_CODE size_t sum_vectors(RowSum row) {
  size_t at = 0;
  for (; at + sizeof(ByteVector) <= row.size; at += sizeof(ByteVector)) {
    ByteVector sum{};
    for (size_t source = 0; source < row.source_count; ++source) {
      const FactorTable& table = row.tables[source];
      ByteVector bytes{};
      std::memcpy(&bytes, row.sources[source] + at, sizeof bytes);
      sum ^= look_up_halves(table.low.data(), bytes & 15);
      sum ^= look_up_halves(table.high.data(), bytes >> 4);
    }
    std::memcpy(row.target + at, &sum, sizeof sum);
  }
  return at;
}

}  // namespace

uint8_t field_product(uint8_t a, uint8_t b) {
  return a == 0 || b == 0 ? 0 : kLogarithms.power[kLogarithms.of[a] + kLogarithms.of[b]];
}

uint8_t field_inverse(uint8_t a) { return a == 0 ? 0 : kLogarithms.power[255 - kLogarithms.of[a]]; }

FactorTable::FactorTable(uint8_t factor) {
  for (size_t half = 0; half < low.size(); ++half) {
    low[half] = field_product(factor, static_cast<uint8_t>(half));
    high[half] = field_product(factor, static_cast<uint8_t>(half << 4));
  }
}

void sum_of_products(std::span<const FactorTable> factors, const uint8_t* const* sources,
                     std::span<uint8_t> target) {
  const RowSum row{factors.data(), sources, factors.size(), target.data(), target.size()};
  sum_bytes(row, has_vectors() ? sum_vectors(row) : 0);
}

}  // namespace holdfast::core
