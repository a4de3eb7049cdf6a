#include "command/batch/stages.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/checksum.h"
#include "node/directory/launcher_marks.h"
#include "wire/codec.h"

namespace holdfast::tools {

std::string key_of(const Invocation& invocation, const std::string& job) {
  return fmt::format("{}-{:016x}-{}", invocation.name.empty() ? "call" : "name",
                     core::hash_of(core::encode(invocation)), job);
}

bool is_key_of_unnamed(std::string_view key) { return key.starts_with("call"); }

std::string turn_name(const RunPlaces& run) { return std::filesystem::path(run.notes).stem(); }

std::filesystem::path directory_of(const RunPlaces& run) {
  return std::filesystem::path(run.notes).parent_path();
}

std::string run_name(const core::BatchJob& job) {
  return job.run > 1 ? fmt::format("{}.{}", job.id, job.run - 1) : job.id;
}

// The series of the last run comes last, as that run may have yet to save.
std::vector<std::string> series_of(const Stage& stage) {
  std::vector<std::string> all;
  const auto add = [&](const std::string& series) {
    if (std::ranges::count(all, series) == 0) all.push_back(series);
  };
  for (const RunPlaces& run : stage.runs) {
    for (const auto& noted : core::noted_series(run.notes)) add(noted.second);
    if (&run != &stage.runs.front()) add(run.series);
  }
  add(stage.runs.front().series);
  return all;
}

std::optional<size_t> find_stage(std::span<const Stage> stages, const Invocation& invocation,
                                 uint32_t run) {
  std::vector<size_t> same;
  for (size_t index = 0; index < stages.size(); ++index) {
    if (stages[index].invocation == invocation) same.push_back(index);
  }
  // One call may do other work each time that a run makes it, as with another input file.
  if (same.size() != 1 || (invocation.name.empty() && stages[same[0]].last_run >= run)) return {};
  return same[0];
}

std::vector<size_t> doubtful_stages(std::span<const Stage> stages, const Invocation& invocation,
                                    uint32_t run) {
  std::vector<size_t> doubtful;
  if (!invocation.name.empty()) return doubtful;
  bool is_passed = false;  // This run has reached this stage, or a later one.
  for (size_t index = stages.size(); index-- > 0;) {
    const Stage& stage = stages[index];
    const bool is_of_this_run = stage.last_run >= run;
    is_passed |= is_of_this_run;
    if (!stage.invocation.name.empty()) continue;
    // The script may be trying again, or going on with its work under another call.
    const bool is_unfinished =
        !stage.has_ended && (!is_of_this_run || stage.invocation == invocation);
    const bool shares_series = !is_passed && stage.invocation.series == invocation.series;
    if (is_unfinished || shares_series) doubtful.push_back(index);
  }
  return doubtful;
}

}  // namespace holdfast::tools
