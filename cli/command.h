#pragma once

#include <functional>
#include <string>
#include <vector>

namespace CLI {
class App;
}

namespace holdfast::cli {

// Runs a subcommand after its options are parsed, and returns the exit code. An exception is
// printed as one line and exits with 1.
using Action = std::function<int()>;

// One subcommand of `holdfast`. Defining a Command at namespace scope registers it.
struct Command {
  // `declare` adds the subcommand's options and returns what to run.
  Command(const char* name, const char* summary, Action (*declare)(CLI::App&)) noexcept;

  const char* name;
  const char* summary;
  Action (*declare)(CLI::App&);
};

std::vector<const Command*>& commands();

}  // namespace holdfast::cli
