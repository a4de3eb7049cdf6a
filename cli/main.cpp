#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <exception>
#include <map>

#include "cli/command.h"
#include "holdfast/holdfast.h"

namespace {

// CLI11 reports a mistyped subcommand as a missing one, and has exit codes of its own.
[[noreturn]] void refuse(const CLI::App& app, const CLI::ParseError& error) {
  const auto chosen = app.get_subcommands();
  const std::string help = chosen.empty() ? "holdfast" : "holdfast " + chosen.front()->get_name();
  const std::string cause =
      chosen.empty() && app.remaining_size() > 0
          ? fmt::format("there is no subcommand {:?}", app.remaining().front())
          : error.what();
  throw std::invalid_argument(fmt::format("{}; see `{} --help`", cause, help));
}

}  // namespace

int main(int argc, char** argv) try {
  CLI::App app("Holdfast: a key/value store that outlives its job's failing nodes");
  app.set_version_flag("--version", holdfast_version());
  app.require_subcommand(1);
  std::map<const CLI::App*, holdfast::cli::Action> actions;
  for (const auto* command : holdfast::cli::commands()) {
    CLI::App* subcommand = app.add_subcommand(command->name, command->summary);
    actions[subcommand] = command->declare(*subcommand);
  }
  try {
    app.parse(argc, argv);
  } catch (const CLI::Success& answered) {
    return app.exit(answered);
  } catch (const CLI::ParseError& error) {
    refuse(app, error);
  }
  return actions.at(app.get_subcommands().front())();
} catch (const std::exception& error) {
  fmt::print(stderr, "holdfast: {}\n", error.what());
  return 1;
}
