#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "base/types.h"

namespace holdfast::core {

// The first few families of keys that somebody has written. A family's keys differ only in their
// numbers, and it stands for any number where they have: a/7/1 and a/7/2 give a/7/3, but not a/8/3.
struct KeyFamilies {
  std::vector<std::string> patterns;
  HOLDFAST_FIELDS(patterns)

  void add(std::string_view key);  // It may be another's pattern. Long ones are left out.
  // One key alone is no family: a program may set it up for others to change.
  [[nodiscard]] bool has(std::string_view key) const;
};

}  // namespace holdfast::core
