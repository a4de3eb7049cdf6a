// The lines and words of a topology file, before any of them has a meaning.
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast::core {

struct TopologyLine {
  size_t number = 0;
  std::string text;

  // Throws std::invalid_argument, with the line's number and text before `why`.
  [[noreturn]] void refuse(std::string_view why) const;
};

// The file, without what editors add unseen. Throws std::invalid_argument if it is unreadable, too
// large or not text.
std::string read_topology_text(const std::filesystem::path& path);

// Without comments and blank lines. A continued line is one line.
std::vector<TopologyLine> topology_lines(std::string_view text);

// Splits at any of `separators` outside brackets and quotes. Keeps empty parts.
std::vector<std::string_view> split_outside_brackets(std::string_view text,
                                                     std::string_view separators);

// The same, with each part trimmed and unquoted; and then without the empty ones.
std::vector<std::string_view> fields_of(std::string_view text, std::string_view separators);
std::vector<std::string_view> filled_fields_of(std::string_view text, std::string_view separators);

bool is_among(std::string_view word, std::span<const std::string_view> words);

std::string_view trim_blanks(std::string_view text);

std::string lower_case(std::string_view text);

bool is_numbered(std::string_view name);

// Whether two names are the same but for their numbers.
bool are_alike(std::string_view one, std::string_view other);

bool is_address(std::string_view host);

// A host's name without its DNS domain. An IPv4 address has dots but no short form.
std::string_view short_name(std::string_view host);

}  // namespace holdfast::core
