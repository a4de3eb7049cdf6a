#include "tools/batch/earlier_runs.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "directory/launcher_marks.h"
#include "snapshot/series.h"
#include "snapshot/series_entries.h"
#include "snapshot/writer.h"
#include "tools/system/files.h"
#include "wire/codec.h"

namespace holdfast::tools {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kStageExtension = ".stage";

std::vector<Stage> read_stages(const fs::path& folder) {
  std::vector<Stage> stages;
  for (const fs::path& path : fs::directory_iterator(folder)) {
    if (path.extension() != kStageExtension) continue;
    if (auto stage = core::decode<Stage>(read_file(path))) stages.push_back(*std::move(stage));
  }
  std::ranges::sort(stages, {}, &Stage::name);
  return stages;
}

std::set<uint64_t> launches_of(std::span<const Stage> stages) {
  std::set<uint64_t> launches;
  for (const Stage& stage : stages) {
    for (const RunPlaces& run : stage.runs) {
      for (const auto& noted : core::noted_series(run.notes)) launches.insert(noted.first);
    }
  }
  return launches;
}

}  // namespace

EarlierRuns::EarlierRuns(const fs::path& folder, core::BatchJob job, const Invocation& invocation,
                         const fs::path& notes_folder)
    : folder_(folder),
      job_(std::move(job)),
      stages_(read_stages(folder)),
      index_(find_stage(stages_, invocation, job_.run).value_or(stages_.size())) {
  for (Stage& before : stages_) {
    if (before.last_run == job_.run && !std::exchange(before.has_ended, true)) store(before);
  }
  if (index_ == stages_.size()) {
    stages_.push_back({fmt::format("{:06}-{}", index_, core::unique_suffix())});
  }
  Stage& stage = stages_[index_];
  if (stage.last_run == job_.run && stage.invocation.series != invocation.series) {
    stage.runs.erase(stage.runs.begin());  // It was another stage's after all.
  }
  stage.last_run = job_.run;
  stage.invocation = invocation;
  stage.has_ended = false;
  const fs::path notes = notes_folder / fmt::format("launch-{}.saves", core::unique_suffix());
  stage.runs.insert(stage.runs.begin(), {invocation.series, notes, job_.run});
  store(own());
}

void EarlierRuns::note_success() {
  stages_[index_].has_ended = true;
  store(own());
}

void EarlierRuns::store(const Stage& stage) const {
  try {
    const fs::path path = folder_ / (stage.name + std::string(kStageExtension));
    const fs::path draft = path.native() + ".new";
    write_file(draft, core::encode(stage));
    rename(draft, path);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): most jobs never need it.
  }
}

std::optional<fs::path> EarlierRuns::newest_snapshot(bool chained, const fs::path& old_mark,
                                                     std::vector<std::string>& news) const {
  const std::vector<RunPlaces>& runs = own().runs;
  std::vector<std::string> places;
  for (const RunPlaces& run : runs) {
    for (const auto& noted : core::noted_series(run.notes)) places.push_back(noted.second);
    // This run has yet to save, so its series has only what the others saved there.
    if (&run != &runs.front()) places.push_back(run.series);
  }
  places.push_back(runs.front().series);
  const std::set<uint64_t> own_launches = launches_of({&own(), 1});
  const std::set<uint64_t> all_launches = launches_of(stages_);
  std::optional<uint64_t> before;
  if (exists(old_mark)) {
    const std::filesystem::path marked = read_file(old_mark);
    before = core::series_number(marked.filename().native()).value_or(0);
  }
  const auto is_its_own = [&](const core::SeriesEntry& entry) {
    if (!entry.origin) return before && entry.number > *before;
    const core::Lineage& lineage = entry.origin->lineage;
    if (all_launches.contains(lineage.launch)) {
      return chained || own_launches.contains(lineage.launch);
    }
    // Its note may have found no room, or the program names a directory itself. But if that run has
    // noted a store, this is another that it opened on the side.
    return lineage.batch_job.id == job_.id && std::ranges::none_of(runs, [&](const RunPlaces& run) {
             return run.run == lineage.batch_job.run && !core::noted_series(run.notes).empty();
           });
  };
  const auto log = [&](std::string_view line) { news.emplace_back(line); };
  for (std::set<std::string> seen; const std::string& series : places) {
    if (!seen.insert(series).second) continue;
    if (std::filesystem::exists(series)) core::claim_series(series, job_);
    if (auto newest = core::newest_in_series(series, {is_its_own, log})) return newest;
  }
  return std::nullopt;
}

}  // namespace holdfast::tools
