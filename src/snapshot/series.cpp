#include "snapshot/series.h"

#include <absl/strings/numbers.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSeriesPrefix = "snapshot-";
constexpr std::string_view kPartialMark = ".partial-";

struct SeriesEntry {
  uint64_t number = 0;
  bool is_partial = false;
  fs::path path;
};

// Newest first.
std::vector<SeriesEntry> list_series(const fs::path& directory) {
  std::vector<SeriesEntry> entries;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != end(entry);
       entry.increment(error)) {
    const std::string name = entry->path().filename();
    const size_t mark = name.find(kPartialMark);
    if (uint64_t number = 0;
        name.starts_with(kSeriesPrefix) &&
        absl::SimpleAtoi(name.substr(0, mark).substr(kSeriesPrefix.size()), &number)) {
      entries.push_back({number, mark != std::string::npos, entry->path()});
    }
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    throw SnapshotError("list", directory, error);
  }
  std::ranges::sort(entries, std::greater{}, &SeriesEntry::number);
  return entries;
}

void check_whole(const fs::path& snapshot, size_t most_files) {
  const SnapshotManifest manifest = read_manifest(snapshot);
  if (manifest.parts.size() > most_files) return;
  for (const SnapshotPart& part : manifest.parts) {
    std::error_code error;
    const uint64_t bytes = file_size(snapshot / part.name, error);
    if (error) throw SnapshotError("read", snapshot / part.name, error);
    if (bytes != part.bytes) {
      throw SnapshotError(quoted_path(snapshot / part.name) + " has the wrong length");
    }
  }
}

// A partial one just before the newest may be that of another asker, who is still at work.
void prune(const SeriesOptions& series) {
  uint32_t kept = 0;
  std::error_code ignored;  // The next save tries again.
  for (const SeriesEntry& entry : list_series(series.directory)) {
    if (entry.is_partial ? kept < 2 : kept++ < series.keep) continue;
    remove(entry.path / kManifestName, ignored);  // First, so that the rest never seems whole.
    remove_all(entry.path, ignored);
  }
}

}  // namespace

SnapshotSummary extend_series(Endpoint& endpoint, const SeriesOptions& series) {
  std::error_code error;
  fs::create_directories(series.directory, error);
  if (error) throw SnapshotError("create", series.directory, error);
  const std::vector<SeriesEntry> entries = list_series(series.directory);
  const uint64_t number = entries.empty() ? 1 : entries.front().number + 1;
  SnapshotSummary summary = take_snapshot(
      endpoint, fs::path(series.directory) / fmt::format("{}{:06}", kSeriesPrefix, number));
  prune(series);
  return summary;
}

std::optional<fs::path> newest_in_series(const fs::path& directory, size_t most_files) {
  std::string first_fault;
  for (const SeriesEntry& entry : list_series(directory)) {
    if (entry.is_partial) continue;
    try {
      check_whole(entry.path, most_files);
      return entry.path;
    } catch (const SnapshotError& fault) {
      if (first_fault.empty()) first_fault = fault.what();
    }
  }
  if (first_fault.empty()) return std::nullopt;
  throw SnapshotError(
      fmt::format("no snapshot in {} is whole: {}", quoted_path(directory), first_fault));
}

}  // namespace holdfast::core
