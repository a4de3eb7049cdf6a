#pragma once

#include <absl/strings/ascii.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <string>
#include <vector>

// Keeps CLI11 from changing the words that it parses.
namespace holdfast::cli {

// CLI11 takes a word in brackets for a list, and would split a program's argument "[1,2]" in two.
// It has meanings for "++", "%%" and "{}" too. So every word but an option or a subcommand, which
// begin with a dash or a letter, is parsed with this at its end.
inline constexpr const char* kShield = "\x1f\x1f";

inline bool needs_shield(const std::string& word) {
  return !word.empty() && word[0] != '-' && !absl::ascii_isalnum(word[0]);
}

// Last first, as CLI11 wants them.
inline std::vector<std::string> shielded_words(const std::vector<std::string>& arguments) {
  std::vector<std::string> words(arguments.rbegin(), arguments.rend());
  for (std::string& word : words) {
    if (needs_shield(word)) word += kShield;
  }
  return words;
}

inline std::string unshielded(std::string word) {
  if (needs_shield(word) && word.ends_with(kShield))
    word.resize(word.size() - std::strlen(kShield));
  return word;
}

// CLI11 reads 010 as octal, so `--dead-ranks 010` would name rank 8.
inline std::string decimal(std::string word) {
  word = unshielded(std::move(word));
  while (word.size() > 1 && word[0] == '0' && absl::ascii_isdigit(word[1])) word.erase(0, 1);
  return word;
}

inline void read_as_typed(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    if (option->get_items_expected_max() == 0) continue;
    const std::string type = option->get_type_name();
    option->transform(type.starts_with("INT") || type.starts_with("UINT") ? decimal : unshielded);
  }
  for (CLI::App* nested : app.get_subcommands([](CLI::App*) { return true; }))
    read_as_typed(*nested);
}

}  // namespace holdfast::cli
