#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <string_view>

namespace holdfast::tools {

// A user's text for a terminal: as it is if that is one plain word, else quoted and escaped.
inline std::string shown(std::string_view text) {
  const auto plain = [](char c) { return c > ' ' && c <= '~' && c != '"'; };
  if (!text.empty() && std::ranges::all_of(text, plain)) return std::string(text);
  // fmt writes an unprintable character from U+0080 to U+00BF as \xNN, just like a stray byte.
  const auto escaped = [](std::string_view part) {
    const std::string quoted = fmt::format("{:?}", part);
    return quoted.substr(1, quoted.size() - 2);
  };
  std::string all;
  size_t done = 0;
  for (size_t at = 0; at + 1 < text.size(); ++at) {
    const auto code = static_cast<unsigned char>(text[at + 1]);
    const bool is_such_a_character = text[at] == '\xc2' && code >= 0x80 && code <= 0xbf;
    if (!is_such_a_character || !escaped(text.substr(at, 2)).starts_with('\\')) continue;
    all += fmt::format("{}\\u{:04x}", escaped(text.substr(done, at - done)), code);
    done = at + 2;
  }
  return fmt::format("\"{}{}\"", all, escaped(text.substr(done)));
}

}  // namespace holdfast::tools
