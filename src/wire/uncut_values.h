#pragma once

#include <cstdint>

namespace holdfast::core {

// A read of an excerpt gets a value of up to this size whole, and the caller cuts it. So the caller
// can tell when it is only the head of a large array.
inline constexpr uint64_t kMostUncutBytes = 128;

}  // namespace holdfast::core
