#include "client/memory.h"

#include <absl/strings/str_split.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <limits>
#include <string>
#include <vector>

#include "wire/types.h"

namespace holdfast::core {
namespace {

namespace fs = std::filesystem;

// Slurm limits the job's group and runs tasks in groups below it, so every ancestor counts.
uint64_t least_limit(const fs::path& mount, fs::path group, const char* file) {
  uint64_t least = std::numeric_limits<uint64_t>::max();
  for (;; group = group.parent_path()) {
    uint64_t limit = 0;
    if (std::ifstream(mount / group.relative_path() / file) >> limit)
      least = std::min(least, limit);
    if (!group.has_relative_path()) return least;
  }
}

}  // namespace

uint64_t memory_limit(const fs::path& root) {
  auto limit = static_cast<uint64_t>(sysconf(_SC_PHYS_PAGES)) * sysconf(_SC_PAGESIZE);
  std::ifstream groups(root / "proc/self/cgroup");
  const fs::path mount = root / "sys/fs/cgroup";
  for (std::string line; std::getline(groups, line);) {
    const std::vector<std::string> fields = absl::StrSplit(line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    if (fields[1].empty()) limit = std::min(limit, least_limit(mount, fields[2], "memory.max"));
    if (fields[1] == "memory") {
      limit = std::min(limit, least_limit(mount / "memory", fields[2], "memory.limit_in_bytes"));
    }
  }
  return limit;
}

uint64_t default_memory_budget(uint64_t limit, uint32_t ranks_on_host) {
  // The least budget still takes the largest value, an overwrite of it, and repair.
  return std::max<uint64_t>(limit / 4 / std::max(ranks_on_host, 1U), 4 * kMaxValueBytes);
}

}  // namespace holdfast::core
