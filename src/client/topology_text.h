// The lines and words of a topology file, before any of them has a meaning.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace holdfast::core {

struct TopologyLine {
  size_t number = 0;
  std::string text;
};

// Without comments, blank lines and what editors add unseen. A continued line is one line.
std::vector<TopologyLine> topology_lines(std::string_view file);

// Splits at any of `separators` outside brackets and quotes. Keeps empty parts.
std::vector<std::string_view> split_outside_brackets(std::string_view text,
                                                     std::string_view separators);

std::string_view trim_blanks(std::string_view text);

std::string lower_case(std::string_view text);

// A host's name without its DNS domain. An IPv4 address has dots but no short form.
std::string_view short_name(std::string_view host);

}  // namespace holdfast::core
