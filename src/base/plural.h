#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace holdfast::core {

// "1 node", "2 nodes".
inline std::string counted(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

}  // namespace holdfast::core
