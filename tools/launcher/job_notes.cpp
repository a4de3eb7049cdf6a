#include "tools/launcher/job_notes.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include "base/checksum.h"
#include "directory/directory.h"
#include "directory/restart_notes.h"
#include "tools/system/files.h"
#include "wire/codec.h"

namespace holdfast::tools {
namespace {

constexpr const char* kDrainFolder = "holdfast.drains";
constexpr const char* kSeriesFile = "holdfast.saves";

}  // namespace

std::filesystem::path JobNotes::drain_note(uint32_t rank, const char* stage) const {
  return directory_ / kDrainFolder / fmt::format("{}.{}", rank, stage);
}

void JobNotes::clear() const {
  for (const char* name : {kDrainFolder, kSeriesFile}) remove_all(directory_ / name);
}

void JobNotes::note_series(const core::SeriesOptions& series) const {
  write_file(directory_ / kSeriesFile, core::encode(std::pair(series.directory, series.keep)));
}

std::optional<core::SeriesOptions> JobNotes::series() const {
  if (std::error_code ignored; !exists(directory_ / kSeriesFile, ignored)) return std::nullopt;
  const auto noted =
      core::decode<std::pair<std::string, uint32_t>>(read_file(directory_ / kSeriesFile));
  if (!noted) return std::nullopt;
  return core::SeriesOptions{.directory = noted->first, .keep = noted->second};
}

void JobNotes::note_draining(uint32_t rank) const {
  create_directory(directory_ / kDrainFolder);
  write_file(drain_note(rank, "draining"), "");
}

void JobNotes::note_drained(uint32_t rank) const { write_file(drain_note(rank, "drained"), ""); }

void JobNotes::forget_drain(uint32_t rank) const {
  for (const char* stage : {"drained", "draining"}) remove(drain_note(rank, stage));
}

std::set<uint32_t> JobNotes::drained_ranks() const {
  std::set<uint32_t> ranks;
  std::error_code missing;
  for (const auto& entry :
       std::filesystem::directory_iterator(directory_ / kDrainFolder, missing)) {
    if (uint32_t rank = 0; entry.path().extension() == ".drained" &&
                           absl::SimpleAtoi(entry.path().stem().native(), &rank)) {
      ranks.insert(rank);
    }
  }
  return ranks;
}

bool JobNotes::may_restart(uint32_t rank) const {
  const auto job = core::Directory(directory_).read_job();
  return !(job && job->finished) && !exists(drain_note(rank, "draining"));
}

std::optional<std::set<uint32_t>> JobNotes::rejoined_if_finished() const {
  const auto job = core::Directory(directory_).read_job();
  if (!job || !job->finished) return std::nullopt;
  std::set<uint32_t> ranks;
  for (const core::Restart& restart : core::restarts_in(directory_, job->secret)) {
    ranks.insert(restart.member.rank.value);
  }
  return ranks;
}

std::filesystem::path JobNotes::stop_note() const {
  const auto job = core::Directory(directory_).read_job();
  if (!job) return {};
  return directory_ /
         fmt::format("holdfast.stop.{:016x}", core::hash_of(core::encode(job->secret)));
}

bool JobNotes::ask_servers_to_stop() const {
  const std::filesystem::path note = stop_note();
  if (!note.empty()) write_file(note, "");
  return !note.empty();
}

}  // namespace holdfast::tools
