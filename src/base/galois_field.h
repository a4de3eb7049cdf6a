#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

// Arithmetic in GF(256). ISA-L has the same, but comes only as a shared library, whose functions a
// program's own of the same names would replace.
namespace holdfast::core {

uint8_t field_product(uint8_t a, uint8_t b);
uint8_t field_inverse(uint8_t a);

// A factor's products with each low half of a byte, and with each high half.
struct FactorTable {
  explicit FactorTable(uint8_t factor);
  std::array<uint8_t, 16> low{};
  std::array<uint8_t, 16> high{};
};

}  // namespace holdfast::core
