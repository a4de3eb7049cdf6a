#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

namespace holdfast::core {

// Which directory a name stands for.
struct FolderIdentity {
  uint64_t device = 0;
  uint64_t inode = 0;  // A rename keeps it, and a copy does not.
  uint32_t owner = 0;
};

// Nothing for a link, or anything else that is no directory. It goes by what the kernel knows of
// the name, so it does not wait for a file system that is mounted there.
std::optional<FolderIdentity> identify_folder(const std::filesystem::path& path);

// Whether a folder with ".partial-" in its name is a save's own. Earlier releases let users give
// such a name to a snapshot, and they may still rename one.
bool is_unfinished(const std::filesystem::path& folder);

}  // namespace holdfast::core
