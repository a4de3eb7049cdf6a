#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string>

namespace holdfast::core {

// The keys of one crowd share a position: their first word cancels the hash's secret and seed,
// which makes it ignore the second.
inline std::string colliding_key(uint64_t number, uint64_t crowd = 0) {
  const std::array<uint64_t, 4> words{0xBE4BA423396CFEB8 + 0x706F736974696F6E, number, crowd, 0};
  std::string key(sizeof words, '\0');
  std::memcpy(key.data(), words.data(), sizeof words);
  return key;
}

}  // namespace holdfast::core
