#include "tools/launcher/job_end.h"

#include <thread>

#include "snapshot/series.h"

namespace holdfast::tools {

std::string why_unsaved(const core::JobRecord& record, const core::Secret& job) {
  if (record.secret == job) {
    return core::why_unsaved(record.saving.value_or(core::SaveState{}), record.finished);
  }
  if (record.has_saved(job)) return {};
  return "the job has ended, and its last snapshot is not on record; see `holdfast events`";
}

std::string why_unsaved(const std::filesystem::path& directory, const core::View& last_view) {
  constexpr auto kTimeToRecord = std::chrono::seconds(10);
  const core::SaveState seen = core::save_state_of(last_view);
  std::string by_view = core::why_unsaved(seen, last_view.closing());
  if (by_view.empty() || seen.last.stage == core::LastSave::Stage::kSettled) return by_view;
  const auto deadline = std::chrono::steady_clock::now() + kTimeToRecord;
  for (; std::chrono::steady_clock::now() < deadline;
       std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
    const std::optional<core::JobRecord> record = core::Directory(directory).read_job();
    if (!record) continue;
    std::vector<core::Secret> finished = record->finished_before;
    if (record->finished) finished.push_back(record->secret);
    for (const core::Secret& job : finished) {
      if (core::launch_of(job).value == seen.launch) return why_unsaved(*record, job);
    }
  }
  return core::why_unsaved(seen, last_view.closing());
}

}  // namespace holdfast::tools
