#pragma once

#include <string>
#include <string_view>

#include "base/user_name.h"

// Arrays, checkpoints, barriers and ledgers keep their own keys behind the name that the user gave.
// So erase_prefix and snapshots cover them, and scans leave them out.
namespace holdfast::core {

inline constexpr size_t kMaxNameBytes = 900;  // Leaves room for two marks and their numbers.

inline std::string hidden_key(std::string_view name, std::string_view rest) {
  return std::string(name).append(kHiddenMark).append(rest);
}

inline bool is_hidden(std::string_view key) {
  return key.find(kHiddenMark) != std::string_view::npos;
}

// Whether a key that starts with `prefix` is behind a name that does not: the prefix ends inside
// the mark.
inline bool is_of_shorter_name(std::string_view key, std::string_view prefix) {
  return key.find(kHiddenMark) < prefix.size() && !is_hidden(prefix);
}

}  // namespace holdfast::core
