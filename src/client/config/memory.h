#pragma once

#include <filesystem>
#include <vector>

#include "client/config/launcher.h"
#include "wire/memory_limits.h"

namespace holdfast::core {

// Every limit on this process's memory: the host's, its cgroups', Slurm's, and those of `ulimit`.
// Tests pass another `root` for the system's files.
std::vector<MemoryLimit> memory_limits(const Environment& environment,
                                       const std::filesystem::path& root = "/");

}  // namespace holdfast::core
