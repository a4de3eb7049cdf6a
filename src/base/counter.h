#pragma once

#include <endian.h>

#include <cstring>

#include "base/value.h"

namespace holdfast::core {

// A counter is stored as 8 little-endian bytes.
inline constexpr size_t kCounterBytes = sizeof(int64_t);

inline int64_t read_counter(const Value& value) {
  uint64_t count = 0;
  std::memcpy(&count, value.bytes().data(), sizeof count);
  return static_cast<int64_t>(le64toh(count));
}

}  // namespace holdfast::core
