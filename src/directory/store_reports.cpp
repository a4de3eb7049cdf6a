#include "directory/store_reports.h"

#include <fmt/format.h>
#include <sys/socket.h>

#include <fstream>
#include <map>

#include "base/checksum.h"
#include "runtime/local_socket.h"
#include "wire/codec.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

constexpr const char* kReportFolders = "holdfast.marks/launchers";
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

}  // namespace

std::string inbox_name_of(pid_t launcher) { return fmt::format("holdfast-inbox/of/{}", launcher); }

// The kernel keeps it, so the launcher need not run meanwhile.
bool send_report(const std::string& inbox, const StoreReport& report, pid_t listener) {
  const ExposedSocket link = connect_locally(inbox);
  if (!link || (listener != 0 && process_at(link) != listener)) return false;
  const std::string bytes = encode(report);
  return std::cmp_equal(send(link.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), bytes.size());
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
  const fs::path place = path_ / fmt::format("{:x}-{}{}", report.launch,
                                             fmt::underlying(report.stage), kReportExtension);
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
