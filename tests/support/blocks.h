#pragma once

#include <cstdint>

namespace holdfast::harness {

// A sanitizer takes seconds over the checksums of an 8 MiB value, so there the blocks shrink.
#if defined(__SANITIZE_THREAD__) || defined(__SANITIZE_ADDRESS__)
inline constexpr uint64_t kLargestBlock = 256 << 10;
#else
inline constexpr uint64_t kLargestBlock = 8 << 20;
#endif

}  // namespace holdfast::harness
