#pragma once

#include <cstdint>
#include <cstring>
#include <type_traits>

namespace holdfast::core {

// Copies `count` items of `size` bytes. The strides are in bytes, and may be negative.
inline void copy_strided(const char* from, int64_t from_stride, char* to, int64_t to_stride,
                         int64_t count, int64_t size) {
  const auto copy_each = [=](auto bytes) {
    for (int64_t index = 0; index < count; ++index) {
      std::memcpy(to + index * to_stride, from + index * from_stride, bytes);
    }
  };
  if (from_stride == size && to_stride == size) {
    std::memcpy(to, from, count * size);
    return;
  }
  // A size that the compiler knows turns each copy into one move.
  switch (size) {
    case 1:
      return copy_each(std::integral_constant<size_t, 1>());
    case 2:
      return copy_each(std::integral_constant<size_t, 2>());
    case 4:
      return copy_each(std::integral_constant<size_t, 4>());
    case 8:
      return copy_each(std::integral_constant<size_t, 8>());
    default:
      return copy_each(size);
  }
}

}  // namespace holdfast::core
