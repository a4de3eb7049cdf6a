#include "client/config/memory.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <map>
#include <string>
#include <vector>

#include "base/checksum.h"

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

// Each limit's bytes, by a name that is the same in all processes under it.
using LimitsByName = std::map<std::string, uint64_t>;

void add_limit(LimitsByName& limits, const std::string& name, uint64_t bytes) {
  uint64_t& known = limits.try_emplace(name, bytes).first->second;
  known = std::min(known, bytes);
}

// A group is named by its inode, as its path differs from one container to the next.
void add_cgroup_limits(LimitsByName& limits, const fs::path& root, const CgroupVersion& version) {
  const std::vector<fs::path> directories = group_directories(root, version);
  for (const fs::path& directory : directories) {
    struct stat group {};
    if (stat(directory.c_str(), &group) != 0) continue;
    uint64_t own = UINT64_MAX;
    for (const std::string& file : version.limit_files) {
      if (uint64_t limit = 0; std::ifstream(directory / file) >> limit) own = std::min(own, limit);
    }
    add_limit(limits, fmt::format("cgroup {} {}", group.st_dev, group.st_ino), own);
    if (directory != directories.front()) continue;
    // Version 1 also tells a container the least limit of the ancestors that it cannot see.
    for (const Strings& line : split_lines(directory / "memory.stat", ' ')) {
      uint64_t above = 0;
      if (line[0] == "hierarchical_memory_limit" && absl::SimpleAtoi(line.back(), &above) &&
          above < own) {
        add_limit(limits, fmt::format("ancestor of {}", above), above);
      }
    }
  }
}

// Slurm may enforce it by polling, with no cgroup. It is 0 if the job has all of the node.
uint64_t slurm_memory_on_node(const Environment& environment) {
  const auto number = [&](const char* name) -> uint64_t {
    uint32_t value = 0;
    return absl::SimpleAtoi(environment(name), &value) ? value : 0;
  };
  for (const uint64_t mebibytes :
       {number("SLURM_MEM_PER_NODE"), number("SLURM_MEM_PER_CPU") * number("SLURM_CPUS_ON_NODE"),
        number("SLURM_MEM_PER_GPU") * number("SLURM_GPUS_ON_NODE")}) {
    if (mebibytes != 0) return std::min<uint64_t>(mebibytes, UINT32_MAX) << 20;
  }
  return 0;
}

}  // namespace

std::vector<MemoryLimit> memory_limits(const Environment& environment, const fs::path& root) {
  const auto of_host = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  LimitsByName shared;
  add_cgroup_limits(shared, root, {"cgroup", "memory", {"memory.limit_in_bytes"}});
  // Past memory.high the kernel throttles a process, and the job would take it for paused.
  add_cgroup_limits(shared, root, {"cgroup2", "", {"memory.max", "memory.high"}});
  if (const uint64_t bytes = slurm_memory_on_node(environment); bytes != 0) {
    add_limit(shared, "slurm " + environment("SLURMD_NODENAME"), bytes);
  }
  std::vector<MemoryLimit> limits{{hash_of("host"), of_host}};
  for (const auto& [name, bytes] : shared) {
    if (bytes < of_host) limits.push_back({hash_of(name), bytes});
  }
  for (const auto resource : {RLIMIT_AS, RLIMIT_DATA}) {
    if (rlimit own{}; getrlimit(resource, &own) == 0 && own.rlim_cur < of_host) {
      limits.push_back({0, own.rlim_cur});
    }
  }
  return limits;
}

}  // namespace holdfast::core
