#pragma once

#include <cstdint>
#include <string>

namespace holdfast::core {

// An entry of HOLDFAST_LIMITS.
struct PrefixLimit {
  static constexpr size_t kMost = 32;

  std::string prefix;
  // Of a rank's memory, the keys under it may take so many bytes, and this part of the room for
  // users' data. One of the two is 0.
  uint64_t bytes = 0;
  uint32_t ppm = 0;
  std::string amount;  // As it was written.
};

}  // namespace holdfast::core
