#pragma once

#include <filesystem>
#include <map>
#include <string>

namespace holdfast::tools {

// The changes to this process's variables for the ranks of a job that it starts in `directory`. If
// it belongs to a rank of another job, they must not pass for that job's own.
std::map<std::string, std::string> changes_for_new_job(const std::filesystem::path& directory);

}  // namespace holdfast::tools
