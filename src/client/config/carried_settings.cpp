#include "client/config/carried_settings.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cstdlib>
#include <filesystem>
#include <vector>

namespace holdfast::core {
namespace {

// The launcher gives the other process the rest.
bool is_carried(std::string_view variable) {
  return variable.starts_with("HOLDFAST_") && !variable.starts_with("HOLDFAST_SECRET=") &&
         !variable.starts_with("HOLDFAST_RESTARTS=") && !variable.starts_with("HOLDFAST_LAUNCH_");
}

}  // namespace

// Zero bytes separate the directory and the variables. Options come last, and so win.
std::string settings_to_carry(const holdfast_options& options) {
  std::error_code ignored;
  std::string text = std::filesystem::current_path(ignored);
  for (char** variable = environ; variable != nullptr && *variable != nullptr; ++variable) {
    if (is_carried(*variable)) text += '\0' + std::string(*variable);
  }
  const auto add = [&](const char* name, auto option) {
    const std::string value = option != decltype(option){} ? fmt::format("{}", option) : "";
    if (!value.empty()) text += '\0' + fmt::format("HOLDFAST_{}={}", name, value);
  };
  add("DIR", options.dir);
  add("NODE", options.node);
  add("DOMAIN", options.domain);
  add("TOPOLOGY", options.topology);
  add("ADDRESS", options.address);
  add("PORTS", options.ports);
  add("COPIES", options.copies);
  add("MEMORY", options.memory);
  add("LINKS", options.links);
  add("RESTORE", options.restore);
  add("LOG", options.log);
  add("TIMEOUT", options.timeout);
  return text;
}

void adopt_settings(const std::string& carried) {
  const std::vector<std::string> entries = absl::StrSplit(carried, '\0');
  std::error_code ignored;  // Only relative paths need it, and `open` reports those.
  std::filesystem::current_path(entries.front(), ignored);
  for (const std::string& entry : entries) {
    const size_t equals = entry.find('=');
    if (!is_carried(entry) || equals == std::string::npos) continue;
    // NOLINTNEXTLINE(concurrency-mt-unsafe)
    setenv(entry.substr(0, equals).c_str(), entry.substr(equals + 1).c_str(), 1);
  }
}

}  // namespace holdfast::core
