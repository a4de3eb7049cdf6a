#include "command/system/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <system_error>

#include "node/runtime/handshake.h"

namespace holdfast::tools {

namespace fs = std::filesystem;

long checked(long result, const std::string& what) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), what);
  return result;
}

Descriptor::~Descriptor() {
  if (number_ >= 0) close(number_);
}

static Descriptor open_file(const fs::path& path, int flags) {
  const std::string failure = fmt::format("cannot open {:?}", path.string());
  return Descriptor(checked(open(path.c_str(), flags | O_CLOEXEC, 0666), failure));
}

Descriptor create_file(const fs::path& path) {
  return open_file(path, O_WRONLY | O_CREAT | O_EXCL);
}

void write_file(const fs::path& path, std::string_view bytes) {
  write_all(open_file(path, O_WRONLY | O_CREAT | O_TRUNC), bytes);
}

std::string read_file(const fs::path& path) {
  const Descriptor file = open_file(path, O_RDONLY);
  std::string bytes;
  std::array<char, 1 << 16> buffer{};
  while (const long size =
             checked(TEMP_FAILURE_RETRY(read(file.get(), buffer.data(), buffer.size())),
                     "cannot read a file")) {
    bytes.append(buffer.data(), size);
  }
  return bytes;
}

void write_all(const Descriptor& file, std::string_view bytes) {
  while (!bytes.empty()) {
    bytes.remove_prefix(
        checked(TEMP_FAILURE_RETRY(write(file.get(), bytes.data(), bytes.size())), "cannot write"));
  }
}

// Opening the directory makes the client ask whether that has changed.
void replace_file(const std::filesystem::path& path, std::string_view bytes) {
  const std::filesystem::path draft = fmt::format("{}.{:x}", path.native(), core::random_number());
  try {
    write_file(draft, bytes);
    std::filesystem::rename(draft, path);
  } catch (const std::system_error&) {
    std::error_code ignored;
    std::filesystem::remove(draft, ignored);
    throw;
  }
}

bool exists_afresh(const fs::path& path) {
  std::error_code ignored;
  const fs::directory_iterator afresh(path.parent_path(), ignored);
  return exists(path, ignored);
}

std::optional<uint32_t> owner_of(const fs::path& path) {
  struct stat status {};
  return lstat(path.c_str(), &status) == 0 ? std::optional(status.st_uid) : std::nullopt;
}

std::vector<fs::path> files_below(const fs::path& directory,
                                  std::initializer_list<std::string_view> extensions) {
  std::vector<fs::path> files;
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(directory)) {
    if (std::ranges::count(extensions, entry.path().extension().string()) > 0) {
      files.push_back(entry.path());
    }
  }
  std::ranges::sort(files);
  return files;
}

ScratchDirectory::ScratchDirectory() {
  std::string name = fs::temp_directory_path() / "holdfast-XXXXXX";
  checked(mkdtemp(name.data()) == nullptr ? -1 : 0, "cannot make a temporary directory");
  path_ = name;
}

ScratchDirectory::~ScratchDirectory() {
  std::error_code ignored;
  fs::remove_all(path_, ignored);
}

}  // namespace holdfast::tools
