// The four functions that we use of ISA-L, for the static library. Debian and conda-forge have no
// archive of ISA-L, so without these a program could not link with -static.

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>

#if defined(__x86_64__)
#include <immintrin.h>
#endif

namespace {

// A factor's table has its products with each low half of a byte, and then with each high half.
constexpr size_t kHalfTableBytes = 16;
constexpr size_t kTableBytes = 2 * kHalfTableBytes;

// Powers and logarithms of 2 in GF(256), with ISA-L's polynomial.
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
  const uint8_t* tables;
  const uint8_t* const* sources;
  size_t source_count;
  uint8_t* target;
  size_t size;
};

void sum_bytes(const RowSum& row, size_t from) {
  for (size_t at = from; at < row.size; ++at) {
    uint8_t sum = 0;
    for (size_t source = 0; source < row.source_count; ++source) {
      const uint8_t* table = row.tables + source * kTableBytes;
      const uint8_t byte = row.sources[source][at];
      sum ^= table[byte & 15] ^ table[kHalfTableBytes + (byte >> 4)];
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
      const uint8_t* table = row.tables + source * kTableBytes;
      ByteVector bytes{};
      std::memcpy(&bytes, row.sources[source] + at, sizeof bytes);
      sum ^= look_up_halves(table, bytes & 15);
      sum ^= look_up_halves(table + kHalfTableBytes, bytes >> 4);
    }
    std::memcpy(row.target + at, &sum, sizeof sum);
  }
  return at;
}

}  // namespace

extern "C" {

uint8_t gf_mul(uint8_t a, uint8_t b) {
  return a == 0 || b == 0 ? 0 : kLogarithms.power[kLogarithms.of[a] + kLogarithms.of[b]];
}

uint8_t gf_inv(uint8_t a) { return a == 0 ? 0 : kLogarithms.power[255 - kLogarithms.of[a]]; }

void ec_init_tables(int sources, int targets, const uint8_t* factors, uint8_t* tables) {
  for (int factor = 0; factor < sources * targets; ++factor, tables += kTableBytes) {
    for (size_t half = 0; half < kHalfTableBytes; ++half) {
      tables[half] = gf_mul(factors[factor], static_cast<uint8_t>(half));
      tables[kHalfTableBytes + half] = gf_mul(factors[factor], static_cast<uint8_t>(half << 4));
    }
  }
}

void ec_encode_data(int size, int source_count, int target_count, const uint8_t* tables,
                    uint8_t** sources, uint8_t** targets) {
  RowSum row{tables, sources, static_cast<size_t>(source_count), {}, static_cast<size_t>(size)};
  for (int target = 0; target < target_count; ++target) {
    row.target = targets[target];
    sum_bytes(row, has_vectors() ? sum_vectors(row) : 0);
    row.tables += row.source_count * kTableBytes;
  }
}
}
