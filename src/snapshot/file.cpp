#include "snapshot/file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <map>
#include <mutex>
#include <utility>

#include "base/checksum.h"
#include "node/runtime/descriptor.h"

namespace holdfast::core {
namespace {

constexpr uint64_t kLargestCachePage = uint64_t{2} << 20;

std::string_view advice_for(std::error_code cause) {
  switch (cause.value()) {
    case ENOENT:
      return "; check the path, and that every node mounts its file system";
    case EACCES:
    case EROFS:
      return "; check the permissions, or use another directory";
    case ENOSPC:
    case EDQUOT:
      return "; free some space, or use another file system";
    case EFBIG:
      return "; raise the job's limit on file size (ulimit -f)";
    case ENOSYS:
    case EOPNOTSUPP:
      return "; a mounted object store cannot take a save, so save on an ordinary file system and "
             "copy the snapshot there";
    default:
      return "";
  }
}

// Replaces the descriptor that is left open for a file of this name, and returns the last. Either
// may be -1, for none.
int swap_left_open(const std::string& name, int descriptor) {
  // Never destroyed, as a writer may still run while the process exits.
  static auto& mutex = *new std::mutex;
  static auto& descriptors = *new std::map<std::string, int>;
  const std::scoped_lock lock(mutex);
  const auto last = descriptors.extract(name);
  if (descriptor >= 0) descriptors.emplace(name, descriptor);
  return last ? last.mapped() : -1;
}

}  // namespace

SnapshotError::SnapshotError(std::string_view action, const std::filesystem::path& path,
                             std::error_code cause)
    : std::runtime_error(fmt::format("cannot {} {}: {}{}", action, quoted_path(path),
                                     cause.message(), advice_for(cause))) {}

void throw_read_error(std::string_view action, const std::filesystem::path& path,
                      std::error_code cause) {
  if (cause == std::errc::no_such_file_or_directory || cause == std::errc::not_a_directory) {
    throw BrokenSnapshot(action, path, cause);
  }
  throw UnreadableSnapshot(action, path, cause);
}

std::string quoted_path(const std::filesystem::path& path) {
  return fmt::format("{:?}", path.native());
}

File::File(std::filesystem::path path, Mode mode)
    : path_(std::move(path)),
      descriptor_(mode == Mode::kRead
                      ? open_to_read(AT_FDCWD, path_.c_str())
                      : open_at(AT_FDCWD, path_.c_str(), O_WRONLY | O_CREAT | O_EXCL)) {
  if (descriptor_ >= 0) return;
  if (mode == Mode::kCreate) fail("create");
  throw_read_error("open", path_, {errno, std::generic_category()});
}

File::~File() {
  if (descriptor_ >= 0) ::close(descriptor_);
}

uint64_t File::size() const {
  struct stat status {};
  if (fstat(descriptor_, &status) != 0) {
    throw UnreadableSnapshot("read", path_, {errno, std::generic_category()});
  }
  return static_cast<uint64_t>(status.st_size);
}

size_t File::read(std::span<char> buffer) {
  size_t filled = 0;
  while (filled < buffer.size()) {
    const ssize_t count =
        TEMP_FAILURE_RETRY(::read(descriptor_, buffer.data() + filled, buffer.size() - filled));
    if (count < 0 && errno == EAGAIN) {
      throw BrokenSnapshot(quoted_path(path_) + " is not a regular file");
    }
    if (count < 0) throw UnreadableSnapshot("read", path_, {errno, std::generic_category()});
    if (count == 0) break;
    filled += static_cast<size_t>(count);
  }
  return filled;
}

void File::seek(uint64_t offset) {
  if (lseek(descriptor_, static_cast<off_t>(offset), SEEK_SET) < 0) fail("read");
}

std::optional<uint32_t> File::checksum_at(uint64_t offset, size_t size) {
  seek(offset);
  RunningHash hash;
  std::string step;
  for (size_t left = size; left > 0; left -= step.size()) {
    step.resize(std::min(left, kCacheStepBytes));
    if (read(step) != step.size()) return std::nullopt;
    hash.add(step);
  }
  // The kernel keeps a page that is only partly named, and its pages may have some megabytes.
  const uint64_t from = offset - std::min(offset, kLargestCachePage);
  posix_fadvise(descriptor_, static_cast<off_t>(from), static_cast<off_t>(offset + size - from),
                POSIX_FADV_DONTNEED);
  return static_cast<uint32_t>(hash.result());
}

void File::write(std::string_view bytes) {
  unsynced_bytes_ += bytes.size();
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(::write(descriptor_, bytes.data(), bytes.size()));
    if (count < 0 && errno == EINVAL && bypasses_cache_) {
      bypass_cache(false);
      continue;
    }
    if (count < 0) fail("write");
    bytes.remove_prefix(static_cast<size_t>(count));
  }
}

void File::bypass_cache(bool bypasses) {
  if (bypasses == bypasses_cache_) return;
  bypasses_cache_ = fcntl(descriptor_, F_SETFL, bypasses ? O_DIRECT : 0) == 0 && bypasses;
}

void File::sync() {
  if (is_hasty(path_) || is_hasty(path_.parent_path())) return;
  // EINVAL: the file system has no sync for this kind of file, as some have none for directories.
  if (TEMP_FAILURE_RETRY(fsync(descriptor_)) != 0 && errno != EINVAL) fail("sync");
  unsynced_bytes_ = 0;
}

void File::sync_if_due() {
  if (unsynced_bytes_ < sync_step_) return;
  const auto began = std::chrono::steady_clock::now();
  sync();
  const auto took = std::chrono::steady_clock::now() - began;
  // A slow sync that grew with the step is bound by the bytes. Any other has a fixed cost, of
  // which a larger step pays less.
  if (took > kQuickSync && half_step_took_ && took > *half_step_took_ * 3 / 2) return;
  half_step_took_ = took;
  sync_step_ = std::min(2 * sync_step_, kMostSyncStep);
}

void File::sync_file_system() {
  if (syncfs(descriptor_) != 0) fail("sync");
}

void File::sync_and_close() {
  // A close would wait for a network file system.
  if (is_hasty(path_.parent_path())) {
    const File of_earlier_try(path_,
                              swap_left_open(path_.filename(), std::exchange(descriptor_, -1)));
    return;
  }
  sync();
  close();
}

void File::close() {
  if (::close(std::exchange(descriptor_, -1)) != 0 && errno != EINTR) fail("close");
}

void File::sync_left_open(const std::filesystem::path& path) {
  const int descriptor = swap_left_open(path.filename(), -1);
  (descriptor >= 0 ? File(path, descriptor) : File(path, Mode::kRead)).sync_and_close();
}

void File::fail(std::string_view action) const {
  throw SnapshotError(action, path_, {errno, std::generic_category()});
}

// Lustre commits nothing for the sync of a directory, and names only at a file's first sync. That
// of a new file commits the earlier changes too.
void sync_name(const std::filesystem::path& path) {
  const std::filesystem::path spare = path / "syncing";
  try {
    File(path.parent_path(), File::Mode::kRead).sync_and_close();
    File file(spare, File::Mode::kCreate);
    const absl::Cleanup remove_spare = [&] { unlink(spare.c_str()); };
    file.sync_and_close();
  } catch (const SnapshotError&) {
    File(path, File::Mode::kRead).sync_file_system();
  }
}

}  // namespace holdfast::core
