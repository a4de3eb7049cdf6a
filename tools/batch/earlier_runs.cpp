#include "tools/batch/earlier_runs.h"

#include <fmt/format.h>

#include <set>

#include "base/checksum.h"
#include "directory/launcher_marks.h"
#include "snapshot/series.h"
#include "snapshot/series_entries.h"
#include "tools/system/files.h"
#include "wire/codec.h"

namespace holdfast::tools {
namespace {

// With the run that wrote it.
using RunList = std::pair<uint32_t, std::vector<RunPlaces>>;

RunList read_list(const std::filesystem::path& path) {
  return exists(path) ? core::decode<RunList>(read_file(path)).value_or(RunList{}) : RunList{};
}

}  // namespace

EarlierRuns::EarlierRuns(const std::filesystem::path& folder, core::BatchJob job,
                         const std::vector<std::string>& command)
    : job_(std::move(job)) {
  for (uint32_t order = 0;; ++order) {
    stage_ = fmt::format("{:016x}.{}", core::hash_of(core::encode(command)), order);
    list_ = folder / ("runs." + stage_);
    auto [last_run, runs] = read_list(list_);
    if (last_run == job_.run) continue;
    if (last_run < job_.run) runs_ = std::move(runs);
    return;
  }
}

void EarlierRuns::add(RunPlaces places) {
  runs_.insert(runs_.begin(), std::move(places));
  try {
    const std::filesystem::path draft = list_.native() + ".new";
    write_file(draft, core::encode(RunList{job_.run, runs_}));
    rename(draft, list_);
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): most jobs never need it.
  }
}

std::optional<std::filesystem::path> EarlierRuns::newest_snapshot(
    const std::filesystem::path& old_mark, std::vector<std::string>& news) const {
  std::vector<std::string> places;
  std::set<uint64_t> launches;
  for (const RunPlaces& run : runs_) {
    for (const auto& [launch, series] : core::noted_series(run.notes)) {
      launches.insert(launch);
      places.push_back(series);
    }
    // This run has yet to save, so its series has only what the others saved there.
    if (&run != &runs_.front()) places.push_back(run.series);
  }
  places.push_back(runs_.front().series);
  std::optional<uint64_t> before;
  if (exists(old_mark)) {
    const std::filesystem::path marked = read_file(old_mark);
    before = core::series_number(marked.filename().native()).value_or(0);
  }
  const auto is_its_own = [&](const core::SeriesEntry& entry) {
    if (!entry.origin) return before && entry.number > *before;
    const core::Lineage& lineage = entry.origin->lineage;
    return lineage.batch_job.id == job_.id || launches.contains(lineage.launch);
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
