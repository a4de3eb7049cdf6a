#include "client/config/setting.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <optional>

#include "base/user_input.h"

namespace holdfast::core {
namespace {

std::optional<uint32_t> number_in(const std::string& text, uint32_t least, uint32_t most) {
  uint32_t number = 0;
  if (!absl::SimpleAtoi(text, &number) || number < least || number > most) return std::nullopt;
  return number;
}

// 0 if it is no unit.
double bytes_in_unit(const std::string& unit) {
  if (unit.empty() || unit == "b") return 1;
  const size_t power = std::string_view("kmgtp").find(unit[0]);
  if (power == std::string_view::npos) return 0;
  const std::string rest = unit.substr(1);
  if (rest == "b") return std::pow(1000, power + 1);
  return rest.empty() || rest == "i" || rest == "ib" ? std::pow(1024, power + 1) : 0;
}

}  // namespace

std::optional<double> bytes_in(std::string text) {
  absl::StripAsciiWhitespace(&text);
  absl::AsciiStrToLower(&text);
  const size_t digits = text.find_last_of("0123456789. ") + 1;
  const double unit = bytes_in_unit(text.substr(digits));
  double number = 0;
  if (unit == 0 || !absl::SimpleAtod(text.substr(0, digits), &number) || !(number >= 0))
    return std::nullopt;
  return number * unit;
}

uint32_t Setting::as_number(uint32_t least, uint32_t most) const {
  if (const auto number = number_in(text, least, most)) return *number;
  refuse(fmt::format("give a whole number from {} to {}", least, most));
}

uint64_t Setting::as_bytes(uint64_t least) const {
  const double bytes = bytes_in(text).value_or(0);
  if (bytes < static_cast<double>(least) || bytes > std::pow(1024, 5)) {
    refuse(fmt::format("give a size from {}MiB to 1024TiB, such as 512MiB or 4GiB", least >> 20));
  }
  return static_cast<uint64_t>(bytes);
}

PortRange Setting::as_ports() const {
  const size_t dash = text.find('-');
  const auto first = number_in(text.substr(0, dash), 1, UINT16_MAX);
  const auto last =
      dash == std::string::npos ? first : number_in(text.substr(dash + 1), 1, UINT16_MAX);
  if (!first || !last || *first > *last) {
    refuse("give a rising range of ports from 1 to 65535, such as 9000-9999");
  }
  return {static_cast<uint16_t>(*first), static_cast<uint16_t>(*last)};
}

Duration Setting::as_seconds() const {
  double seconds = 0;
  if (!absl::SimpleAtod(text, &seconds) || !(seconds > 0))
    refuse("give a number of seconds above 0");
  return duration_of(seconds).value_or(Duration{});
}

std::string Setting::as_name() const {
  if (text.size() > 255 || std::ranges::any_of(text, absl::ascii_iscntrl)) {
    refuse("give a name of at most 255 bytes, without control characters");
  }
  return text;
}

size_t Setting::as_choice(std::initializer_list<std::string_view> words) const {
  if (!given()) return 0;
  const auto* found = std::ranges::find(words, text);
  if (found == words.end()) {
    refuse(fmt::format("give one of: {}", fmt::join(words.begin(), words.end(), ", ")));
  }
  return found - words.begin();
}

void Setting::refuse(std::string_view advice) const {
  throw std::invalid_argument(
      fmt::format("{} is {}; {}", source, in_quotes(text.substr(0, 300)), advice));
}

}  // namespace holdfast::core
