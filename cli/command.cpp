#include "cli/command.h"

namespace holdfast::cli {

Command::Command(const char* name, const char* summary, Action (*declare)(CLI::App&)) noexcept
    : name(name), summary(summary), declare(declare) {
  commands().push_back(this);
}

std::vector<const Command*>& commands() {
  static std::vector<const Command*> all;
  return all;
}

}  // namespace holdfast::cli
