#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace holdfast::tools {

// The changes to this process's variables for the ranks of a job that it starts in `directory`. If
// it belongs to a rank of another job, they must not pass for that job's own.
std::map<std::string, std::string> changes_for_new_job(const std::filesystem::path& directory);

// Adds to them what makes this process the owner of the job's snapshots, unless it runs the job on
// behalf of a `holdfast launch`.
void become_owner(const std::filesystem::path& directory,
                  std::map<std::string, std::string>& changes);

}  // namespace holdfast::tools
