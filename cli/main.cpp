#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <exception>
#include <map>

#include "cli/command.h"

int main(int argc, char** argv) try {
  CLI::App app("Holdfast: a key/value store that outlives its job's failing nodes");
  app.require_subcommand(1);
  std::map<const CLI::App*, holdfast::cli::Action> actions;
  for (const auto* command : holdfast::cli::commands()) {
    CLI::App* subcommand = app.add_subcommand(command->name, command->summary);
    actions[subcommand] = command->declare(*subcommand);
  }
  CLI11_PARSE(app, argc, argv);
  return actions.at(app.get_subcommands().front())();
} catch (const std::exception& error) {
  fmt::print(stderr, "holdfast: {}\n", error.what());
  return 1;
}
