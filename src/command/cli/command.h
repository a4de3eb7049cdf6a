#pragma once

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <functional>
#include <memory>
#include <vector>

namespace holdfast::cli {

// Runs a subcommand after its options are parsed, and returns the exit code. An exception is
// printed as one line and exits with 1.
using Action = std::function<int()>;

// Unlike CLI::Range, it refuses "nan" and names the unit.
inline CLI::Validator seconds_between(double least, double most) {
  const std::string range = fmt::format("from {} to {}", least, most);
  return {[=](const std::string& text) {
            double value = 0;
            const bool fits = absl::SimpleAtod(text, &value) && value >= least && value <= most;
            return fits ? "" : fmt::format("{:?} is not a number of seconds {}", text, range);
          },
          range};
}

// One subcommand of `holdfast`. Defining a Command at namespace scope registers it.
struct Command {
  // `declare` binds the options to new Arguments, and `run` gets those.
  template <class Arguments>
  Command(const char* name, const char* summary, const auto& declare,
          int (*run)(const Arguments&)) noexcept
      : name(name), summary(summary), declare([declare = +declare, run](CLI::App& app) -> Action {
          auto arguments = std::make_shared<Arguments>();
          declare(app, *arguments);
          return [arguments, run] { return run(*arguments); };
        }) {
    all().push_back(this);
  }

  static std::vector<const Command*>& all() {
    static std::vector<const Command*> commands;
    return commands;
  }

  const char* name;
  const char* summary;
  std::function<Action(CLI::App&)> declare;
};

}  // namespace holdfast::cli
