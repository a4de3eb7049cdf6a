#include "config/memory.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_split.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <string>
#include <vector>

#include "base/types.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

using Strings = std::vector<std::string>;

// cgroup v1 or v2. The latter has one hierarchy, whose list of controllers is empty.
struct CgroupVersion {
  std::string file_system;
  std::string controller;
  Strings limit_files;
};

std::vector<Strings> split_lines(const fs::path& path, const auto& separator) {
  std::vector<Strings> lines;
  std::ifstream file(path);
  for (std::string line; std::getline(file, line);)
    lines.push_back(absl::StrSplit(line, separator));
  return lines;
}

bool lists(const std::string& commas, const std::string& word) {
  return std::ranges::count(Strings(absl::StrSplit(commas, ',')), word) > 0;
}

// The kernel writes blanks and backslashes in octal.
fs::path unescaped(std::string path) {
  absl::CUnescape(path, &path);
  return path;
}

// Empty if the system has no such hierarchy.
fs::path own_group(const fs::path& root, const CgroupVersion& version) {
  for (const Strings& line : split_lines(root / "proc/self/cgroup", absl::MaxSplits(':', 2))) {
    if (line.size() == 3 && lists(line[1], version.controller)) return line[2];
  }
  return {};
}

// The directories of this process's group and its ancestors: Slurm limits the job's group, and runs
// tasks in groups below it. A hierarchy may be mounted anywhere, and in a container only in part.
std::vector<fs::path> group_directories(const fs::path& root, const CgroupVersion& version) {
  const fs::path group = own_group(root, version);
  std::vector<fs::path> directories;
  // Each line is "ID PARENT DEVICE TOP PLACE ... - TYPE SOURCE OPTIONS".
  for (const Strings& mount : split_lines(root / "proc/self/mountinfo", ' ')) {
    if (mount.size() < 10 || mount.end()[-3] != version.file_system) continue;
    if (!version.controller.empty() && !lists(mount.back(), version.controller)) continue;
    const fs::path below = group.lexically_relative(unescaped(mount[3]));
    if (below.empty() || *below.begin() == "..") continue;
    directories.push_back(root / unescaped(mount[4]).relative_path());
    for (const fs::path& step : below) directories.push_back(directories.back() / step);
  }
  return directories;
}

}  // namespace

uint64_t memory_limit(const fs::path& root) {
  auto least = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  // Past memory.high the kernel throttles a process, and the job would take it for paused.
  for (const CgroupVersion& version :
       {CgroupVersion{"cgroup", "memory", {"memory.limit_in_bytes"}},
        CgroupVersion{"cgroup2", "", {"memory.max", "memory.high"}}}) {
    for (const fs::path& directory : group_directories(root, version)) {
      for (const std::string& file : version.limit_files) {
        if (uint64_t limit = 0; std::ifstream(directory / file) >> limit)
          least = std::min(least, limit);
      }
    }
  }
  return least;
}

uint64_t default_memory_budget(uint64_t limit, uint32_t ranks_on_host) {
  uint64_t share = limit / std::max(ranks_on_host, 1U);
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    if (rlimit own{}; getrlimit(resource, &own) == 0)
      share = std::min<uint64_t>(share, own.rlim_cur);
  }
  // The least budget still takes the largest value, an overwrite of it, and repair.
  return std::max<uint64_t>(share / 4, 4 * kMaxValueBytes);
}

}  // namespace holdfast::core
