#pragma once

#include <absl/strings/str_replace.h>

#include <string>
#include <vector>

namespace holdfast::tools {

// What a shell reads as that one word.
inline std::string for_shell(const std::string& word) {
  return "'" + absl::StrReplaceAll(word, {{"'", "'\\''"}}) + "'";
}

// Splits at blanks, and reads quotes and backslashes as a shell does. Nothing is expanded. Throws
// std::invalid_argument if a quote is left open.
std::vector<std::string> split_words(const std::string& line);

}  // namespace holdfast::tools
