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

bool is_sealed(const core::SeriesEntry& snapshot) {
  return snapshot.origin && snapshot.origin->sealed_in != 0;
}

void note_before_stores(const RunPlaces& run) {
  std::ofstream(traces_file(run)) << traces_of_stores(run);
}

void note_if_storeless(const RunPlaces& run) {
  if (!may_have_had_store(run)) std::ofstream(traces_file(run)) << kStoreless;
}

bool may_have_had_store(const RunPlaces& run) {
  try {
    if (!core::noted_series(run.notes).empty()) return true;
    const std::string before = read_file(traces_file(run));
    return before != kStoreless && before != traces_of_stores(run);
  } catch (const std::runtime_error&) {
    return true;
  }
}

std::vector<core::Tenant> unsaved_tenants(const std::filesystem::path& series) {
  const std::vector<core::SeriesEntry> entries = core::list_series(series);
  std::vector<core::Tenant> unsaved;
  for (const std::filesystem::path& claim : core::claims_in(series)) {
    const auto is_its_last = [&](const core::SeriesEntry& entry) {
      return !entry.is_partial && is_sealed(entry) &&
             core::read_tenant(entry.path).value_or(core::Tenant{}).claim == claim.filename();
    };
    if (std::ranges::none_of(entries, is_its_last)) {
      unsaved.push_back(core::read_tenant(claim).value_or(core::Tenant{}));
    }
  }
  return unsaved;
}

}  // namespace holdfast::tools
