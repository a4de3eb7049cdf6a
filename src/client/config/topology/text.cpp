#include "client/config/topology/text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <cerrno>
#include <cstdint>
#include <fstream>
#include <stdexcept>
#include <system_error>

namespace holdfast::core {
namespace {

constexpr size_t kMaxTopologyBytes = size_t{32} << 20;

}  // namespace

void TopologyLine::refuse(std::string_view why) const {
  throw std::invalid_argument(fmt::format("line {}: {:?} {}", number, text.substr(0, 80), why));
}

std::string read_topology_text(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  std::array<char, 1 << 14> chunk{};
  while (file && text.size() <= kMaxTopologyBytes) {
    file.read(chunk.data(), chunk.size());
    text.append(chunk.data(), file.gcount());
  }
  if (text.size() > kMaxTopologyBytes) {
    throw std::invalid_argument("it is over the limit of 32 MiB; use ranges such as nid[001-064]");
  }
  if (!file.eof()) {
    throw std::invalid_argument(std::generic_category().message(errno) +
                                "; check the path, and that every node mounts it");
  }
  if (text.find('\0') != std::string::npos) {
    throw std::invalid_argument("it is UTF-16 or binary; save it as UTF-8 text");
  }
  return absl::StrReplaceAll(text, {{"\uFEFF", ""}, {"\r\n", "\n"}, {"\r", "\n"}});
}

std::string plain_text(std::string_view text) {
  constexpr auto kChanges =
      std::to_array<std::pair<std::string_view, std::string_view>>({{"\u200B", ""},
                                                                    {"\u00A0", " "},
                                                                    {"\u202F", " "},
                                                                    {"\u3000", " "},
                                                                    {"\u2013", "-"},
                                                                    {"\u2212", "-"},
                                                                    {"\u201C", "\""},
                                                                    {"\u201D", "\""}});
  std::string result;
  while (!text.empty()) {
    if (const std::string_view wide = text.substr(0, 3);
        wide.size() == 3 && wide >= "\uFF01" && wide <= "\uFF5E") {
      result += static_cast<char>(' ' + ((wide[1] & 1) << 6 | (wide[2] & 0x3F)));
      text.remove_prefix(3);
      continue;
    }
    const auto* change =
        std::ranges::find_if(kChanges, [&](const auto& c) { return text.starts_with(c.first); });
    result += change == kChanges.end() ? text.substr(0, 1) : change->second;
    text.remove_prefix(change == kChanges.end() ? 1 : change->first.size());
  }
  return result;
}

std::string_view without_comment(std::string_view line) {
  const std::vector<std::string_view> parts = split_outside_brackets(line, "#");
  for (size_t i = 0; i + 1 < parts.size(); ++i) {
    const std::string_view before(line.begin(), parts[i].end());
    const bool numbers_a_name = parts[i + 1].find_first_of("0123456789") == 0;
    if (trim_blanks(before).empty() || !numbers_a_name) return before;
  }
  return line;
}

bool is_spreadsheet_error(std::string_view cell) {
  constexpr auto kErrors =
      std::to_array<std::string_view>({"#N/A", "#REF!", "#VALUE!", "#NAME?", "#DIV/0!", "#NUM!",
                                       "#NULL!", "#SPILL!", "#CALC!", "#ERROR!"});
  return is_among(cell, kErrors);
}

std::string_view trim_blanks(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  return text.substr(0, text.find_last_not_of(" \t") + 1);
}

std::vector<std::string_view> split_outside_brackets(std::string_view text,
                                                     std::string_view separators) {
  std::vector<std::string_view> parts;
  size_t start = 0;
  char closer = 0;
  for (size_t i = 0; i < text.size(); ++i) {
    const char c = text[i];
    // An apostrophe inside a word is not a quote.
    const bool quote =
        c == '"' || (c == '\'' && (i == 0 || std::isalnum(static_cast<uint8_t>(text[i - 1])) == 0));
    if (closer != 0) {
      if (c == closer) closer = 0;
    } else if (c == '[' || quote) {
      closer = quote ? c : ']';
    } else if (separators.find(c) != separators.npos) {
      parts.push_back(text.substr(start, i - start));
      start = i + 1;
    }
  }
  parts.push_back(text.substr(start));
  return parts;
}

std::vector<std::string_view> fields_of(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> fields = split_outside_brackets(text, separators);
  for (std::string_view& field : fields) {
    field = trim_blanks(field);
    if (field.size() >= 2 && field.front() == field.back() && field.find_first_of("\"'") == 0) {
      field = trim_blanks(field.substr(1, field.size() - 2));
    }
  }
  return fields;
}

std::vector<std::string_view> filled_fields_of(std::string_view text, std::string_view separators) {
  std::vector<std::string_view> fields = fields_of(text, separators);
  std::erase(fields, "");
  return fields;
}

bool is_among(std::string_view word, std::span<const std::string_view> words) {
  return std::ranges::find(words, word) != words.end();
}

std::string lower_case(std::string_view text) {
  return absl::AsciiStrToLower({text.data(), text.size()});
}

bool is_numbered(std::string_view name) { return name.find_first_of("0123456789") != name.npos; }

bool are_alike(std::string_view one, std::string_view other) {
  const auto letters = [](std::string_view name) {
    std::string text = lower_case(name);
    std::erase_if(text, [](char c) { return c < 'a' || c > 'z'; });
    return text;
  };
  return letters(one) == letters(other) && is_numbered(one) == is_numbered(other);
}

bool is_address(std::string_view host) {
  return host.find_first_not_of("0123456789.") == host.npos;
}

std::string_view short_name(std::string_view host) {
  return is_address(host) ? host : host.substr(0, host.find('.'));
}

}  // namespace holdfast::core
