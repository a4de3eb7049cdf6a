#pragma once

#include <cstdint>

namespace holdfast::core {

// A well-scattered number below `limit`, the same on every platform (SplitMix64's finalizer).
constexpr uint32_t scatter(uint64_t seed, uint32_t limit) {
  seed += 0x9e3779b97f4a7c15;
  seed = (seed ^ (seed >> 30)) * 0xbf58476d1ce4e5b9;
  seed = (seed ^ (seed >> 27)) * 0x94d049bb133111eb;
  return static_cast<uint32_t>(((seed >> 32) * limit) >> 32);
}

}  // namespace holdfast::core
