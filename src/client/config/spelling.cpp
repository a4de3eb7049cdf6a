#include "client/config/spelling.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <numeric>
#include <stdexcept>
#include <string>
#include <vector>

#include "base/user_input.h"
#include "client/config/spare_cores.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostTypos = 2;
constexpr size_t kShortestAbbreviation = std::string_view("HOLDFAST_TOPO").size();

// The fewest letters to add, drop or change.
size_t edit_distance(std::string_view one, std::string_view other) {
  std::vector<size_t> row(other.size() + 1);
  std::iota(row.begin(), row.end(), 0);
  for (const char letter : one) {
    size_t diagonal = row[0]++;
    for (size_t i = 1; i < row.size(); ++i) {
      const size_t changed = diagonal + (letter == other[i - 1] ? 0 : 1);
      diagonal = row[i];
      row[i] = std::min({changed, row[i] + 1, row[i - 1] + 1});
    }
  }
  return row.back();
}

// As HOLDFAST_TOPLOGY, HOLDFAST_TOPO and HOLDFAST_TOPOLOGY_FILE resemble HOLDFAST_TOPOLOGY.
bool resembles(std::string_view name, std::string_view setting) {
  const std::string upper = absl::AsciiStrToUpper({name.data(), name.size()});
  return upper.starts_with(setting) ||
         (upper.size() >= kShortestAbbreviation && setting.starts_with(upper)) ||
         edit_distance(upper, setting) <= kMostTypos;
}

std::vector<std::string_view> names_with_values(const char* const* variables) {
  std::vector<std::string_view> names;
  for (; variables != nullptr && *variables != nullptr; ++variables) {
    const std::string_view variable = *variables;
    const size_t equals = variable.find('=');
    if (equals < variable.size() - 1) names.push_back(variable.substr(0, equals));
  }
  return names;
}

bool is_given(const char* option) { return option != nullptr && *option != '\0'; }

}  // namespace

void refuse_misspelt_settings(const holdfast_options& options, const char* const* variables) {
  const auto settings_and_options = std::to_array<std::pair<std::string_view, bool>>({
      {"HOLDFAST_TOPOLOGY", is_given(options.topology)},
      {"HOLDFAST_DOMAIN", is_given(options.domain)},
      {"HOLDFAST_COPIES", options.copies != 0},
      {"HOLDFAST_RESTORE", is_given(options.restore)},
      {"HOLDFAST_LIMITS", false},
      {"HOLDFAST_SNAPSHOT_DIR", false},
      {"HOLDFAST_SNAPSHOT_EVERY", false},
      {"HOLDFAST_SNAPSHOT_KEEP", false},
  });
  const std::vector<std::string_view> names = names_with_values(variables);
  const auto is_set = [&](std::string_view name) { return std::ranges::count(names, name) > 0; };
  for (const std::string_view name : names) {
    if (name == kCoresVariable) continue;  // It is only two letters from HOLDFAST_COPIES.
    // A variable that resembles a setting which is given may be the script's own.
    std::string_view meant;
    bool given = false;
    for (const auto& [setting, has_option] : settings_and_options) {
      if (!resembles(name, setting)) continue;
      given = given || has_option || is_set(setting);
      if (meant.empty()) meant = setting;
    }
    if (meant.empty() || given) continue;
    throw std::invalid_argument(
        fmt::format("{} is set, but it is no setting; call it {}, or something less like that if "
                    "it is your own",
                    in_quotes(std::string(name)), meant));
  }
}

}  // namespace holdfast::core
