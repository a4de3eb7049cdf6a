#include "client/config/prefix_limits.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "base/user_input.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostPrefixBytes = 255;

constexpr std::string_view kForm =
    "give PREFIX=LIMIT, with commas between several, such as diag/=10%,tmp/=64MiB";

bool read_amount(PrefixLimit& limit) {
  const std::string& text = limit.amount;
  if (double percent = 0; text.ends_with('%')) {
    if (absl::SimpleAtod(text.substr(0, text.size() - 1), &percent) && percent >= 0 &&
        percent <= 100) {
      limit.ppm = static_cast<uint32_t>(std::lround(percent * 1e4));
      return true;
    }
  } else if (const auto bytes = bytes_in(text);
             bytes && *bytes <= std::pow(1024, 5) && absl::ascii_isalpha(text.back())) {
    limit.bytes = static_cast<uint64_t>(*bytes);
    return true;
  }
  return false;
}

// As in "diag/=10% tmp/", which would limit neither.
bool has_limit_inside(const std::string& prefix) {
  for (size_t equals = prefix.find('='); equals != std::string::npos;
       equals = prefix.find('=', equals + 1)) {
    for (size_t end = equals + 1; end < prefix.size(); ++end) {
      if (std::string_view(" \t\n;:|&").find(prefix[end]) == std::string_view::npos) continue;
      PrefixLimit inner{.amount = prefix.substr(equals + 1, end - equals - 1)};
      if (read_amount(inner)) return true;
    }
  }
  return false;
}

// A prefix may have an equals sign too, as in "member=3/".
PrefixLimit limit_in(const Setting& setting, const std::string& entry) {
  const size_t equals = entry.rfind('=');
  PrefixLimit limit{entry.substr(0, equals)};
  absl::StripAsciiWhitespace(&limit.prefix);
  if (equals == std::string::npos || limit.prefix.empty()) setting.refuse(kForm);
  if (limit.prefix.size() > kMostPrefixBytes) {
    setting.refuse(fmt::format("a prefix has at most {} bytes", kMostPrefixBytes));
  }
  if (limit.prefix.ends_with("/=") || limit.prefix.ends_with('<') ||
      has_limit_inside(limit.prefix)) {
    setting.refuse(kForm);
  }
  if (limit.prefix.starts_with('"') || limit.prefix.starts_with('\'')) {
    setting.refuse("leave out the quotes around the prefix");
  }
  if (limit.prefix.ends_with('*')) setting.refuse("a prefix is no pattern; leave out the *");
  limit.amount = entry.substr(equals + 1);
  absl::StripAsciiWhitespace(&limit.amount);
  if (!read_amount(limit)) {
    setting.refuse(fmt::format(
        "give {} a share from 0% to 100%, or a size for each rank with its unit, such as 64MiB",
        in_quotes(limit.prefix)));
  }
  return limit;
}

}  // namespace

std::vector<PrefixLimit> prefix_limits_in(const Setting& setting) {
  std::vector<PrefixLimit> limits;
  if (!setting.given()) return limits;
  const std::vector<std::string> entries = absl::StrSplit(setting.text, ',');
  if (entries.size() > PrefixLimit::kMost) {
    setting.refuse(fmt::format("give at most {} limits", PrefixLimit::kMost));
  }
  limits.reserve(entries.size());
  for (const std::string& entry : entries) limits.push_back(limit_in(setting, entry));
  std::ranges::sort(limits, {}, &PrefixLimit::prefix);
  const auto twice = std::ranges::adjacent_find(limits, {}, &PrefixLimit::prefix);
  if (twice != limits.end()) {
    setting.refuse(fmt::format("give {} only one limit", in_quotes(twice->prefix)));
  }
  return limits;
}

}  // namespace holdfast::core
