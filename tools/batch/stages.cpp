#include "tools/batch/stages.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <filesystem>

#include "base/checksum.h"

namespace holdfast::tools {
namespace {

// In words, as a path may name both the stage and the run.
void add_traits(std::vector<uint64_t>& traits, std::string_view label, const std::string& text) {
  size_t place = 0;
  for (const auto word : absl::StrSplit(text, absl::ByAnyChar("/-_.,:= "))) {
    traits.push_back(core::hash_of(fmt::format("{} {} {}", label, place++, std::string(word))));
  }
}

size_t differences(const Invocation& one, const Invocation& other) {
  std::vector<uint64_t> different;
  std::ranges::set_symmetric_difference(one.traits, other.traits, std::back_inserter(different));
  return different.size();
}

std::string program_of(std::span<const std::string> command) {
  namespace fs = std::filesystem;
  std::error_code ignored;
  const bool has_script = command.size() > 1 && fs::is_regular_file(command[1], ignored);
  return fs::path(command.front()).filename() / (has_script ? fs::path(command[1]).filename() : "");
}

// Whether another launch of this run has carried the stage on, in a series of its own.
bool was_taken_from(const Stage& stage, const Invocation& now) {
  return now.names_series && stage.invocation.series != now.series && stage.runs.size() > 1 &&
         stage.runs[1].series == now.series;
}

// A launch with another series is a new stage, unless the same program was interrupted, or it is
// the same command and only the default has moved.
bool may_carry_on(const Stage& stage, const Invocation& now) {
  const Invocation& before = stage.invocation;
  return before.series == now.series || (!stage.has_ended && before.program == now.program) ||
         (!before.names_series && !now.names_series && before.command == now.command);
}

}  // namespace

Invocation describe_invocation(std::string series, bool names_series,
                               std::span<const std::string> command, const std::string& directory,
                               std::span<const std::string> variables) {
  Invocation invocation{std::move(series), names_series,
                        core::hash_of(fmt::format("{:?} {:?}", directory, fmt::join(command, " "))),
                        program_of(command)};
  add_traits(invocation.traits, "", directory);
  for (size_t index = 0; index < command.size(); ++index) {
    add_traits(invocation.traits, std::to_string(index), command[index]);
  }
  for (const std::string& variable : variables) {
    if (variable.starts_with("SLURM")) continue;
    add_traits(invocation.traits, variable.substr(0, variable.find('=')), variable);
  }
  std::ranges::sort(invocation.traits);
  return invocation;
}

std::optional<size_t> find_stage(std::span<const Stage> stages, const Invocation& invocation,
                                 uint32_t run) {
  std::optional<size_t> nearest;
  std::pair<bool, size_t> least;
  for (size_t index = 0; index < stages.size(); ++index) {
    const Stage& stage = stages[index];
    // Launches that nothing tells apart are one stage.
    if (stage.invocation == invocation) return index;
    if (stage.last_run == run && was_taken_from(stage, invocation)) return index;
    if (stage.last_run >= run) continue;
    const std::pair distance(stage.invocation.series != invocation.series,
                             differences(stage.invocation, invocation));
    if (nearest && distance >= least) continue;
    nearest = index;
    least = distance;
  }
  return nearest && may_carry_on(stages[*nearest], invocation) ? nearest : std::nullopt;
}

}  // namespace holdfast::tools
