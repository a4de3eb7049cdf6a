#include "base/user_input.h"

#include <absl/strings/escaping.h>

#include <algorithm>

namespace holdfast::core {

std::string in_quotes(std::string_view text) {
  return '"' + absl::Utf8SafeCHexEscape({text.data(), text.size()}) + '"';
}

std::optional<Duration> duration_of(double seconds) {
  constexpr double kTenYears = 10 * 365 * 24 * 3600.0;
  if (!(seconds >= 0)) return std::nullopt;
  return std::chrono::ceil<Duration>(std::chrono::duration<double>(std::min(seconds, kTenYears)));
}

}  // namespace holdfast::core
