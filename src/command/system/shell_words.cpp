#include "command/system/shell_words.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <stdexcept>
#include <utility>

namespace holdfast::tools {

std::vector<std::string> split_words(const std::string& line) {
  std::vector<std::string> words;
  bool is_in_word = false;
  char quote = 0;
  for (size_t at = 0; at < line.size(); ++at) {
    const char letter = line[at];
    if (quote == 0 && absl::ascii_isspace(letter)) {
      is_in_word = false;
      continue;
    }
    if (!std::exchange(is_in_word, true)) words.emplace_back();
    const bool escapes =
        letter == '\\' && at + 1 < line.size() &&
        (quote == 0 || (quote == '"' && line.find_first_of("\"\\$`", at + 1) == at + 1));
    if (escapes) {
      words.back() += line[++at];
    } else if (letter == quote) {
      quote = 0;
    } else if (quote == 0 && (letter == '\'' || letter == '"')) {
      quote = letter;
    } else {
      words.back() += letter;
    }
  }
  if (quote != 0) throw std::invalid_argument(fmt::format("{:?} leaves a quote open", line));
  return words;
}

}  // namespace holdfast::tools
