#include "base/galois_field.h"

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

}  // namespace holdfast::core
