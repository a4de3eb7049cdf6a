#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include <csignal>
#include <exception>
#include <map>

#include "command/cli/as_typed.h"
#include "command/cli/command.h"
#include "command/system/files.h"
#include "command/system/say.h"
#include "holdfast/holdfast.h"

namespace {

// CLI11 reports a mistyped subcommand as a missing one, and has exit codes of its own.
[[noreturn]] void refuse(const CLI::App& app, const CLI::ParseError& error) {
  const auto chosen = app.get_subcommands();
  const std::string help = chosen.empty() ? "holdfast" : "holdfast " + chosen.front()->get_name();
  const std::string cause = chosen.empty() && app.remaining_size() > 0
                                ? fmt::format("there is no subcommand {:?}",
                                              holdfast::cli::unshielded(app.remaining().front()))
                                : error.what();
  throw std::invalid_argument(fmt::format(
      "{}; see `{} --help`", absl::StrReplaceAll(cause, {{holdfast::cli::kShield, ""}}), help));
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
    holdfast::cli::read_as_typed(*subcommand);
  }
  try {
    app.parse(holdfast::cli::shielded_words({argv + 1, argv + std::max(argc, 1)}));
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
