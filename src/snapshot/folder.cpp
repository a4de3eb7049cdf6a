#include "snapshot/folder.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cerrno>

#include "snapshot/format.h"

namespace holdfast::core {

std::optional<FolderIdentity> identify_folder(const std::filesystem::path& path) {
  struct statx status {};
  const auto look = [&](int flags) {
    return statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT | flags,
                 STATX_TYPE | STATX_INO | STATX_UID, &status) == 0;
  };
  // Before Linux 4.11 the C library stands in, and refuses that flag.
  const bool is_there = look(AT_STATX_DONT_SYNC) || (errno == EINVAL && look(0));
  if (!is_there || !S_ISDIR(status.stx_mode)) return std::nullopt;
  return FolderIdentity{uint64_t{status.stx_dev_major} << 32 | status.stx_dev_minor, status.stx_ino,
                        status.stx_uid};
}

// A save's own has a manifest only at its very end, and always has a random suffix.
bool is_unfinished(const std::filesystem::path& folder) {
  const std::string name = folder.filename();
  const size_t mark = name.rfind(kPartialMark);
  if (mark == std::string::npos) return false;
  const std::string_view suffix = std::string_view(name).substr(mark + kPartialMark.size());
  const size_t digits = std::min(suffix.find_first_not_of("0123456789abcdef"), suffix.size());
  std::error_code error;
  return digits == kUniqueSuffixBytes || (!exists(folder / kManifestName, error) && !error);
}

}  // namespace holdfast::core
