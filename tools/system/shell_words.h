#pragma once

#include <absl/strings/str_replace.h>

#include <string>

namespace holdfast::tools {

// What a shell reads as that one word.
inline std::string for_shell(const std::string& word) {
  return "'" + absl::StrReplaceAll(word, {{"'", "'\\''"}}) + "'";
}

}  // namespace holdfast::tools
