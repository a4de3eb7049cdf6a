#pragma once

#include "base/guard.h"

namespace holdfast::core {

inline constexpr std::string_view kChunkMark{"\0holdfast1/chunk/", 17};

// Whether the key may be a large array's chunk or its list of uploads. Tables index these keys, so
// that the sweep of recipes/upload_sweep.h need not walk any others.
inline bool is_upload_key(std::string_view key) {
  return key.ends_with(kGuardSuffix) || key.find(kChunkMark) != std::string_view::npos;
}

}  // namespace holdfast::core
