#include "command/batch/launch_exit.h"

#include <algorithm>

#include "client/policy/tenancy.h"
#include "command/batch/unsaved_writes.h"
#include "command/system/files.h"
#include "node/directory/launcher_marks.h"
#include "snapshot/series_entries.h"
#include "snapshot/writer.h"
#include "wire/codec.h"

namespace holdfast::tools {

void record_exit(const ExitPlan& plan, bool have_ranks_ended) {
  core::LauncherMarks(plan.directory).forget_running();
  if (have_ranks_ended) note_if_storeless({plan.series, plan.notes});
  try {
    LaunchExit exit{have_ranks_ended, have_ranks_ended ? newest_whole_number(plan.series) : 0,
                    core::tenants_of(plan.series)};
    for (const core::Tenant& earlier : plan.earlier_tenants) std::erase(exit.tenants, earlier);
    // The launch and a task may both write it, and either may be killed meanwhile.
    const std::filesystem::path draft = plan.file + "." + core::unique_suffix();
    write_file(draft, core::encode(exit));
    rename(draft, plan.file);
  } catch (const std::runtime_error&) {  // NOLINT(bugprone-empty-catch): later runs refuse instead.
  }
}

std::optional<LaunchExit> read_exit(const std::filesystem::path& file) {
  return exists(file) ? core::decode<LaunchExit>(read_file(file)) : std::nullopt;
}

uint64_t newest_whole_number(const std::filesystem::path& series) {
  const std::vector<core::SeriesEntry> entries = core::list_series(series);
  const auto newest = std::ranges::find(entries, false, &core::SeriesEntry::is_partial);
  return newest == entries.end() ? 0 : newest->number;
}

}  // namespace holdfast::tools
