#pragma once

#include <cstdint>

namespace holdfast::core {

// A lost range's dead holders may have served in views that no survivor got, and their versions
// must not recur. So a reset skips this many generations. A range that was born below this
// generation has never been reset, in this job or in any that it was restored from.
inline constexpr uint32_t kGenerationsSkippedByReset = 1024;

}  // namespace holdfast::core
