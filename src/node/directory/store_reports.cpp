#include "node/directory/store_reports.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <fstream>
#include <map>

#include "base/checksum.h"
#include "node/runtime/local_socket.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

constexpr const char* kReportFolders = "holdfast.marks/launchers";
constexpr const char* kFolderOfUnheard = "holdfast.marks/unheard";
constexpr const char* kWholeMark = "whole";
constexpr const char* kReportExtension = ".report";

std::vector<fs::path> entries_of_folder(const fs::path& folder) {
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error); !error && entry != end(entry);
       entry.increment(error)) {
    paths.push_back(entry->path());
  }
  return paths;
}

// The kernel keeps it, so the launcher need not run meanwhile.
bool send_letter(const std::string& inbox, std::string_view bytes, pid_t listener) {
  const ExposedSocket link = connect_locally(inbox);
  if (!link || (listener != 0 && process_at(link) != listener)) return false;
  return std::cmp_equal(send(link.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), bytes.size());
}

}  // namespace

std::string inbox_name_of(pid_t launcher) { return fmt::format("holdfast-inbox/of/{}", launcher); }

bool send_report(const std::string& inbox, const StoreReport& report, pid_t listener) {
  return send_letter(inbox, encode(report), listener);
}

bool send_report(const std::string& inbox, const CloseReport& report, pid_t listener) {
  return send_letter(inbox, encode(report), listener);
}

ReportFolder::ReportFolder(const fs::path& directory, const std::string& name)
    : path_(directory / kReportFolders / fmt::format("{:x}", hash_of(name))) {}

std::vector<ReportFolder> ReportFolder::all_in(const fs::path& directory) {
  std::vector<ReportFolder> folders;
  for (fs::path& path : entries_of_folder(directory / kReportFolders)) {
    folders.push_back(ReportFolder(std::move(path)));
  }
  return folders;
}

ReportFolder ReportFolder::of_unheard(const fs::path& directory) {
  return ReportFolder(directory / kFolderOfUnheard);
}

fs::path ReportFolder::place_of(uint64_t launch, StoreReport::Stage stage) const {
  return path_ / fmt::format("{:x}-{}{}", launch, fmt::underlying(stage), kReportExtension);
}

void ReportFolder::create() const {
  std::error_code ignored;
  create_directories(path_, ignored);
  const std::ofstream mark(path_ / kWholeMark);
}

void ReportFolder::remove() const {
  std::error_code ignored;
  remove_all(path_, ignored);
}

// Opening a folder gets past an NFS client's memory of it.
bool ReportFolder::exists() const { return !entries_of_folder(path_).empty(); }

bool ReportFolder::is_whole() const {
  return std::ranges::count(entries_of_folder(path_), path_ / kWholeMark) > 0;
}

bool ReportFolder::add(const StoreReport& report) const {
  const fs::path place = place_of(report.launch, report.stage);
  std::error_code error;
  if (report.is_direct) {
    create_directories(path_, error);
  } else if (fs::exists(place, error)) {
    return true;
  }
  const fs::path draft = fmt::format("{}.{:x}", place.native(), random_number());
  std::ofstream file(draft);
  file << encode(report);
  file.close();
  if (file) rename(draft, place, error);
  if (file && !error) return true;
  // This works on a full disk too.
  if (!report.is_direct) fs::remove(path_ / kWholeMark, error);
  return false;
}

void ReportFolder::keep_while_unsaved(const StoreReport& report) const {
  if (report.saving.series.empty() || report.stage == StoreReport::Stage::kProposed) return;
  std::error_code ignored;
  const LastSave& last = report.saving.last;
  if (last.stage == LastSave::Stage::kSettled && last.failure.empty() && report.replaces == 0) {
    fs::remove(place_of(report.launch, StoreReport::Stage::kOpen), ignored);
  } else {
    create_directories(path_, ignored);
    add(report);
  }
}

std::vector<StoreReport> ReportFolder::reports() const {
  std::multimap<fs::file_time_type, StoreReport> by_age;
  for (const fs::path& path : entries_of_folder(path_)) {
    if (path.extension() != kReportExtension) continue;
    std::ifstream file(path);
    std::error_code ignored;
    if (auto report = decode<StoreReport>(std::string(std::istreambuf_iterator<char>(file), {}))) {
      by_age.emplace(last_write_time(path, ignored), std::move(*report));
    } else {
      fs::remove(path_ / kWholeMark, ignored);
    }
  }
  std::vector<StoreReport> all;
  for (auto& [time, report] : by_age) all.push_back(std::move(report));
  return all;
}

}  // namespace holdfast::core
