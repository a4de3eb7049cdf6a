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
  std::string comment;  // From its # on. In a CSV record, only what stood in the domain's cell.
  // These are set if it was read as a CSV record.
  char separator = 0;
  std::vector<std::string> cells;
  bool is_surely_row = false;  // It is no header or total, whatever its other cells say.

  // Throws std::invalid_argument, with the line's number and text before `why`.
  [[noreturn]] void refuse(std::string_view why) const;
};

// The file, with "\n" for each line break. Throws std::invalid_argument if it is unreadable, too
// large or not text.
std::string read_topology_text(const std::filesystem::path& path);

// Makes plain what editors add unseen: marks of no width, odd spaces, curly quotes, and the
// full-width forms of ASCII that East Asian keyboards type.
std::string plain_text(std::string_view text);

// A # before a digit, as in "rack#1", starts no comment unless it starts the line.
std::string_view without_comment(std::string_view line);

bool is_spreadsheet_error(std::string_view cell);  // Such as #N/A.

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
