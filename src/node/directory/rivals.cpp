#include "node/directory/rivals.h"

#include <fmt/format.h>

#include <filesystem>

#include "base/errors.h"
#include "node/directory/job_search.h"

namespace holdfast::core {
namespace {

std::string rival_folders_in(const Directory& directory) {
  return directory.path() + "/holdfast.rivals";
}

}  // namespace

Directory rival_folder(const Directory& directory, LaunchId launch) {
  return Directory(fmt::format("{}/{:016x}", rival_folders_in(directory), launch.value));
}

bool has_rival_folders(const Directory& directory) {
  std::error_code ignored;
  return std::filesystem::exists(rival_folders_in(directory), ignored);
}

void remove_rival_folders(const Directory& directory) {
  std::error_code ignored;
  if (!directory.path().empty()) std::filesystem::remove_all(rival_folders_in(directory), ignored);
}

std::vector<Directory> rivals_in(const Directory& directory) {
  if (directory.path().empty()) return {};
  // This also refreshes a network file system's cached names.
  const std::optional<JobRecord> recorded = directory.read_job();
  std::vector<Directory> rivals;
  std::error_code error;
  for (std::filesystem::directory_iterator each(rival_folders_in(directory), error);
       each != end(each); each.increment(error)) {
    const Directory folder(each->path());
    const std::optional<JobRecord> job = folder.read_job();
    if (!job || job->finished) continue;
    if (recorded && (recorded->secret == job->secret || recorded->has_outlived(*job))) continue;
    if (!is_proved_dead(*job)) rivals.push_back(folder);
  }
  if (error && error != std::errc::no_such_file_or_directory) {
    throw StartError(fmt::format("cannot list {:?} ({}), which names the jobs of that directory",
                                 rival_folders_in(directory), error.message()));
  }
  return rivals;
}

std::string describe_rivals(const Directory& directory, const std::vector<Directory>& rivals) {
  std::string ways;
  for (const Directory& rival : rivals) {
    ways += fmt::format("{:?} for the earlier job, ", rival.path());
  }
  if (const std::optional<JobRecord> job = directory.read_job(); job && !job->finished) {
    ways += fmt::format("{:?} for the later one, ", rival_folder(directory, job->launch()).path());
  }
  return fmt::format(
      "two jobs have run in {:?} at once, as one's record was removed; as the directory of a guest "
      "or command, name {}or if a job has ended, remove its folder",
      directory.path(), ways);
}

void refuse_rivals(const Directory& directory) {
  const std::vector<Directory> rivals = rivals_in(directory);
  if (!rivals.empty()) throw StartError(describe_rivals(directory, rivals));
}

}  // namespace holdfast::core
