#include "tools/launcher/job_notes.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "directory/directory.h"
#include "tools/system/files.h"

namespace holdfast::tools {

namespace fs = std::filesystem;

// Empty if no job has started, or if another user has taken the name.
fs::path JobNotes::note(std::string_view kind) const {
  const core::Directory files(directory_);
  const auto job = files.read_job();
  if (!job) return {};
  const fs::path path = directory_ / fmt::format("holdfast.{}.{:016x}", kind, job->launch().value);
  const std::optional<uint32_t> owner = owner_of(path);
  return !owner || owner == owner_of(files.job_path()) ? path : fs::path();
}

fs::path JobNotes::drain_note(uint32_t rank, const char* stage) const {
  const fs::path folder = note("drains");
  return folder.empty() ? folder : folder / fmt::format("{}.{}", rank, stage);
}

void JobNotes::note_draining(uint32_t rank) const {
  create_directory(note("drains"));
  write_file(drain_note(rank, "draining"), "");
}

void JobNotes::note_drained(uint32_t rank) const { write_file(drain_note(rank, "drained"), ""); }

void JobNotes::forget_drain(uint32_t rank) const {
  for (const char* stage : {"drained", "draining"}) remove(drain_note(rank, stage));
}

bool JobNotes::is_draining(uint32_t rank) const { return exists(drain_note(rank, "draining")); }

std::set<uint32_t> JobNotes::drained_ranks() const {
  std::set<uint32_t> ranks;
  std::error_code missing;
  for (const auto& entry : fs::directory_iterator(note("drains"), missing)) {
    if (uint32_t rank = 0; entry.path().extension() == ".drained" &&
                           absl::SimpleAtoi(entry.path().stem().native(), &rank)) {
      ranks.insert(rank);
    }
  }
  return ranks;
}

bool JobNotes::may_restart(uint32_t rank) const {
  const auto job = core::Directory(directory_).read_job();
  if (job && (job->finished || marks_.is_lost(job->launch().value))) return false;
  return !is_draining(rank);
}

bool JobNotes::came_too_late(uint32_t rank) const {
  if (has_opened(rank)) return false;
  const auto job = core::Directory(directory_).read_job();
  return job && job->finished && !has_opened(rank);
}

fs::path JobNotes::stop_note() const { return note("stop"); }

bool JobNotes::ask_servers_to_stop() const {
  const fs::path path = stop_note();
  if (!path.empty()) write_file(path, "");
  return !path.empty();
}

}  // namespace holdfast::tools
