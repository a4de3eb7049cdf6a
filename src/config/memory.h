#pragma once

#include <cstdint>
#include <filesystem>

namespace holdfast::core {

// The node's memory, or the least limit of this process's cgroups if that is less. Tests pass
// another `root` for the system's files.
uint64_t memory_limit(const std::filesystem::path& root = "/");

// A rank's budget if the user gives none. Most of its share of `limit`, and of what `ulimit -v`
// and `ulimit -d` allow it, stays with the application.
uint64_t default_memory_budget(uint64_t limit, uint32_t ranks_on_host);

}  // namespace holdfast::core
