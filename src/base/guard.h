#pragma once

#include <string>
#include <string_view>

// Every key has a guard: a second key that lies in the same range. So the range's primary can make
// a put of the key depend on the guard's version; see Op::kPutGuarded.
namespace holdfast::core {

// Snapshots hold keys with this suffix, as a large array lists its uploads in its guard.
inline constexpr std::string_view kGuardSuffix{"\0holdfast1/uploads", 18};

inline std::string guard_of(std::string_view key) { return std::string(key).append(kGuardSuffix); }

inline std::string_view guarded_by(std::string_view guard) {
  return guard.substr(0, guard.size() - kGuardSuffix.size());
}

}  // namespace holdfast::core
