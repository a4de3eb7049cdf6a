#include "command/launcher/job_end.h"

#include <sys/socket.h>

#include <cerrno>
#include <thread>

#include "node/runtime/socket.h"
#include "snapshot/series.h"

namespace holdfast::tools {
namespace {

struct RecordedEnd {
  core::JobRecord record;  // It may be that of a later job.
  core::Secret job;
};

std::optional<RecordedEnd> await_end_on_record(const std::filesystem::path& directory,
                                               const core::View& view) {
  constexpr auto kTimeToRecord = std::chrono::seconds(10);
  const auto deadline = std::chrono::steady_clock::now() + kTimeToRecord;
  for (; std::chrono::steady_clock::now() < deadline;
       std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
    const std::optional<core::JobRecord> record = core::Directory(directory).read_job();
    if (!record) continue;
    std::vector<core::Secret> finished = record->finished_before;
    if (record->finished) finished.push_back(record->secret);
    for (const core::Secret& job : finished) {
      if (core::launch_of(job).value == view.plan().lineage.launch)
        return RecordedEnd{*record, job};
    }
  }
  return std::nullopt;
}

}  // namespace

std::string why_unsaved(const core::JobRecord& record, const core::Secret& job) {
  if (record.secret == job) {
    return core::why_unsaved(record.saving.value_or(core::SaveState{}), record.finished);
  }
  if (record.has_saved(job)) return {};
  return "the job has ended, and its last snapshot is not on record; see `holdfast events`";
}

bool is_end_recorded(const std::filesystem::path& directory, const core::View& view) {
  return await_end_on_record(directory, view).has_value();
}

bool are_ports_closed(const core::View& view) {
  constexpr size_t kMostAsked = 32;
  std::vector<core::Address> addresses;
  for (core::Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    if (!view.state(rank).is_down()) addresses.push_back(view.state(rank).address);
  }
  const size_t asked = std::min(addresses.size(), kMostAsked);
  size_t refused = 0;
  std::vector<core::Descriptor> sockets;
  for (size_t index = 0; index < asked; ++index) {
    if (core::Descriptor socket =
            core::dial_socket(addresses[index * addresses.size() / asked], {})) {
      sockets.push_back(std::move(socket));
    } else if (errno == ECONNREFUSED) {
      ++refused;
    }
  }
  std::this_thread::sleep_for(std::chrono::seconds(1));
  for (const core::Descriptor& socket : sockets) {
    if (core::remote_address(socket) != core::Address{}) return false;
    int error = 0;
    socklen_t size = sizeof error;
    getsockopt(socket.get(), SOL_SOCKET, SO_ERROR, &error, &size);
    if (error == ECONNREFUSED) ++refused;
  }
  return refused > asked / 2;
}

// The record comes before the series, which may hold the snapshot of a close that was called off.
std::string why_unsaved(const std::filesystem::path& directory, const core::View& last_view) {
  core::SaveState seen = core::save_state_of(last_view);
  const bool is_final = last_view.closing() && seen.last.stage == core::LastSave::Stage::kSettled;
  if (seen.series.empty() || is_final) return core::why_unsaved(seen, last_view.closing());
  if (const auto end = await_end_on_record(directory, last_view))
    return why_unsaved(end->record, end->job);
  const std::optional<core::JobRecord> record = core::Directory(directory).read_job();
  const core::SaveState noted = record ? record->saving.value_or(seen) : seen;
  if (noted.launch == seen.launch && noted.epoch > seen.epoch) seen = noted;
  return core::why_unsaved(seen, last_view.closing());
}

}  // namespace holdfast::tools
