#include "client/config/topology/host_lists.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cstdint>
#include <stdexcept>

#include "client/config/topology/text.h"

namespace holdfast::core {
namespace {

constexpr size_t kMaxHostNameBytes = 255;

// Text, then a number from one of the spans.
struct Part {
  struct Span {
    uint64_t first = 0;
    uint64_t last = 0;
    size_t width = 0;
  };
  std::string_view text;
  std::vector<Span> spans;
};

[[noreturn]] void refuse_hosts(std::string_view pattern, std::string_view why) {
  throw std::invalid_argument(fmt::format("{:?} {}", pattern.substr(0, 80), why));
}

Part::Span parse_span(std::string_view pattern, std::string_view span) {
  const auto number = [&](std::string_view digits) {
    uint64_t value = 0;
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), value);
    if (error != std::errc{} || end != digits.end() || digits.size() > 18) {
      refuse_hosts(pattern,
                   "needs numbers of up to 18 digits in its brackets, as in nid[001-064,070]");
    }
    return value;
  };
  const size_t dash = span.find('-');
  const std::string_view first = trim_blanks(span.substr(0, dash));
  const std::string_view last = dash == span.npos ? first : trim_blanks(span.substr(dash + 1));
  if (number(first) > number(last)) refuse_hosts(pattern, "has a range that runs backwards");
  return {number(first), number(last), first.size()};
}

// The last part has no spans.
std::vector<Part> parse_pattern(std::string_view pattern) {
  std::vector<Part> parts;
  for (std::string_view rest = pattern;;) {
    const size_t open = rest.find('[');
    Part& part = parts.emplace_back(Part{rest.substr(0, open)});
    const auto allowed = [](unsigned char c) {
      return std::isalnum(c) != 0 || c == '-' || c == '_' || c == '.';
    };
    if (!std::ranges::all_of(part.text, allowed)) {
      refuse_hosts(pattern, "is not a host name or a range such as nid[001-064]");
    }
    if (open == rest.npos) return parts;
    const size_t close = rest.find(']', open);
    if (close == rest.npos) refuse_hosts(pattern, "has a [ with no ]");
    for (const auto span : split_outside_brackets(rest.substr(open + 1, close - open - 1), ",")) {
      part.spans.push_back(parse_span(pattern, span));
    }
    rest.remove_prefix(close + 1);
  }
}

// Judges by arithmetic, so that a giant range costs no time.
void check_size(std::string_view pattern, const std::vector<Part>& parts, size_t room) {
  double names = 1;
  size_t longest = 0;
  for (const Part& part : parts) {
    double numbers = 0;
    size_t width = 0;
    for (const Part::Span& span : part.spans) {
      numbers += static_cast<double>(span.last - span.first + 1);
      width = std::max({width, span.width, fmt::formatted_size("{}", span.last)});
    }
    names *= std::max(numbers, 1.0);
    longest += part.text.size() + width;
  }
  if (longest > kMaxHostNameBytes) {
    refuse_hosts(pattern, fmt::format("is longer than a host name's {} bytes", kMaxHostNameBytes));
  }
  if (names > static_cast<double>(room)) {
    refuse_hosts(pattern, fmt::format("goes past the limit of {} hosts", kMaxHosts));
  }
}

void expand(const std::vector<Part>& parts, size_t index, const std::string& start,
            std::vector<std::string>& names) {
  const Part& part = parts[index];
  if (part.spans.empty()) names.push_back(start + std::string(part.text));
  for (const Part::Span& span : part.spans) {
    for (uint64_t number = span.first; number <= span.last; ++number) {
      expand(parts, index + 1, fmt::format("{}{}{:0{}}", start, part.text, number, span.width),
             names);
    }
  }
}

}  // namespace

std::vector<std::string> expand_hosts(std::string_view list, size_t limit) {
  std::vector<std::string> names;
  for (const std::string_view untrimmed : split_outside_brackets(list, ", \t\n")) {
    const std::string_view pattern = trim_blanks(untrimmed);
    if (pattern.empty()) continue;
    const std::vector<Part> parts = parse_pattern(pattern);
    check_size(pattern, parts, limit - names.size());
    expand(parts, 0, "", names);
  }
  return names;
}

}  // namespace holdfast::core
