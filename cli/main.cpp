#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <csignal>
#include <cstring>
#include <exception>
#include <map>
#include <span>

#include "cli/command.h"
#include "holdfast/holdfast.h"
#include "tools/system/files.h"
#include "tools/system/say.h"

namespace {

// CLI11 takes a word in brackets for a list, and would split a program's argument "[1,2]" in two.
// It has meanings for "++", "%%" and "{}" too. So every word but an option or a subcommand, which
// begin with a dash or a letter, is parsed with this at its end.
constexpr const char* kShield = "\x1f\x1f";

bool needs_shield(const std::string& word) {
  return !word.empty() && word[0] != '-' && !absl::ascii_isalnum(word[0]);
}

// Last first, as CLI11 wants them.
std::vector<std::string> shielded_words(std::span<char*> arguments) {
  std::vector<std::string> words(arguments.rbegin(), arguments.rend());
  for (std::string& word : words) {
    if (needs_shield(word)) word += kShield;
  }
  return words;
}

std::string unshielded(std::string word) {
  if (needs_shield(word) && word.ends_with(kShield))
    word.resize(word.size() - std::strlen(kShield));
  return word;
}

// CLI11 reads 010 as octal, so `--dead-ranks 010` would name rank 8.
std::string decimal(std::string word) {
  word = unshielded(std::move(word));
  while (word.size() > 1 && word[0] == '0' && absl::ascii_isdigit(word[1])) word.erase(0, 1);
  return word;
}

void read_as_typed(CLI::App& app) {
  for (CLI::Option* option : app.get_options()) {
    if (option->get_items_expected_max() == 0) continue;
    const std::string type = option->get_type_name();
    option->transform(type.starts_with("INT") || type.starts_with("UINT") ? decimal : unshielded);
  }
  for (CLI::App* nested : app.get_subcommands([](CLI::App*) { return true; }))
    read_as_typed(*nested);
}

// CLI11 reports a mistyped subcommand as a missing one, and has exit codes of its own.
[[noreturn]] void refuse(const CLI::App& app, const CLI::ParseError& error) {
  const auto chosen = app.get_subcommands();
  const std::string help = chosen.empty() ? "holdfast" : "holdfast " + chosen.front()->get_name();
  const std::string cause =
      chosen.empty() && app.remaining_size() > 0
          ? fmt::format("there is no subcommand {:?}", unshielded(app.remaining().front()))
          : error.what();
  throw std::invalid_argument(
      fmt::format("{}; see `{} --help`", absl::StrReplaceAll(cause, {{kShield, ""}}), help));
}

}  // namespace

int main(int argc, char** argv) try {
  std::signal(SIGCHLD, SIG_DFL);  // If a parent has left it ignored, no child's end can be seen.
  CLI::App app("Holdfast: a key/value store that outlives its job's failing nodes", "holdfast");
  app.set_version_flag("--version", holdfast_version());
  app.require_subcommand(1);
  std::map<const CLI::App*, holdfast::cli::Action> actions;
  for (const auto* command : holdfast::cli::Command::all()) {
    CLI::App* subcommand = app.add_subcommand(command->name, command->summary);
    actions[subcommand] = command->declare(*subcommand);
    read_as_typed(*subcommand);
  }
  try {
    app.parse(shielded_words({argv + 1, argv + std::max(argc, 1)}));
  } catch (const CLI::Success& answered) {
    return app.exit(answered);
  } catch (const CLI::ParseError& error) {
    refuse(app, error);
  }
  const int code = actions.at(app.get_subcommands().front())();
  holdfast::tools::checked(std::fflush(stdout), "cannot write the output");
  return code;
} catch (const std::exception& error) {
  holdfast::tools::say("holdfast: {}\n", error.what());
  return 1;
}
