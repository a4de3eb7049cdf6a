#include "command/batch/unsaved_writes.h"

#include <fmt/format.h>

#include <algorithm>
#include <fstream>

#include "command/system/files.h"
#include "node/directory/directory.h"
#include "node/directory/launcher_marks.h"
#include "snapshot/series_fence.h"

namespace holdfast::tools {
namespace {

constexpr std::string_view kStoreless = "no store";

// In HOLDFAST_DIR, so that it is lost with the job's record if that directory is cleared.
std::filesystem::path traces_file(const RunPlaces& run) { return run.notes + ".before"; }

std::filesystem::path unwritten_file(const std::string& notes, uint64_t launch) {
  return fmt::format("{}.unwritten-{:016x}", notes, launch);
}

// A store writes the job's record, or claims the series, before it takes a write.
std::string traces_of_stores(const RunPlaces& run) {
  const std::optional<core::JobRecord> record = core::Directory(directory_of(run)).read_job();
  std::vector<std::filesystem::path> claims = core::claims_in(run.series);
  std::ranges::sort(claims);
  std::string traces = fmt::format("{}\n", record ? record->launch().value : 0);
  for (const std::filesystem::path& claim : claims) traces += claim.filename().native() + "\n";
  return traces;
}

}  // namespace

void note_before_stores(const RunPlaces& run) {
  std::ofstream(traces_file(run)) << traces_of_stores(run);
}

void note_if_storeless(const RunPlaces& run) {
  if (!may_have_had_store(run)) std::ofstream(traces_file(run)) << kStoreless;
}

bool may_have_had_store(const RunPlaces& run) {
  try {
    if (const auto stores = core::noted_series(run.notes); !stores.empty())
      return stores.size() > 1 || !exists(unwritten_file(run.notes, stores.front().first));
    const std::string before = read_file(traces_file(run));
    return before != kStoreless && before != traces_of_stores(run);
  } catch (const std::runtime_error&) {
    return true;
  }
}

void note_unwritten(const std::string& notes, const core::SavePlan& plan) {
  core::note_unwritten_claim(plan);
  const std::ofstream mark(unwritten_file(notes, plan.lineage.launch));
}

}  // namespace holdfast::tools
