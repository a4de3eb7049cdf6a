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
  return fmt::format("{:?}", text);
}

}  // namespace holdfast::tools
