#pragma once

#include <string_view>

namespace holdfast::core {

// The library keeps its own keys behind the user's name and this mark. The digit is the format of
// the values. Snapshots hold them: see docs/snapshot-format.md.
inline constexpr std::string_view kHiddenMark{"\0holdfast1/", 11};

// The name by which the user knows a key: that of its array, ledger or log if it has one.
inline std::string_view user_name_of(std::string_view key) {
  return key.substr(0, key.find(kHiddenMark));
}

}  // namespace holdfast::core
