#include "command/batch/hosts/commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include "command/system/shell_words.h"

namespace holdfast::tools {

std::string as_option(const Ticket& ticket) {
  return "--ticket=" + absl::WebSafeBase64Escape(core::encode(ticket));
}

Ticket read_ticket(const std::string& text) {
  std::string bytes;
  std::optional<Ticket> ticket;
  if (absl::WebSafeBase64Unescape(text, &bytes)) ticket = core::decode<Ticket>(bytes);
  if (!ticket) throw std::invalid_argument("--ticket is damaged, or is of another release");
  return *std::move(ticket);
}

std::vector<std::string> fill_in(const std::vector<std::string>& pattern, Variables placeholders,
                                 const std::vector<std::string>& command) {
  constexpr const char* kCommand = "{command}";
  std::string& line = placeholders[kCommand];
  for (const std::string& word : command) line += (line.empty() ? "" : " ") + for_shell(word);
  std::vector<std::string> words;
  bool has_command = false;
  for (const std::string& word : pattern) {
    has_command |= absl::StrContains(word, kCommand);
    words.push_back(absl::StrReplaceAll(word, placeholders));
  }
  if (!has_command) words.insert(words.end(), command.begin(), command.end());
  return words;
}

bool is_plain_name(std::string_view name) {
  constexpr size_t kLongestName = 200;
  return !name.empty() && name.size() <= kLongestName && absl::ascii_isalnum(name.front()) &&
         std::ranges::all_of(name, [](char letter) {
           return absl::ascii_isalnum(letter) || letter == '.' || letter == '-' || letter == '_';
         });
}

}  // namespace holdfast::tools
