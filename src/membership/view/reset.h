#pragma once

#include <cstdint>

namespace holdfast::core {

// A reset takes a range to at least this generation. So one that was born below it has never been
// reset, in this job or in any that it was restored from.
inline constexpr uint32_t kLeastGenerationOfReset = 1024;

}  // namespace holdfast::core
