#include "client/api/restart_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sodium.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>

#include "node/runtime/descriptor.h"

namespace holdfast::core {
namespace {

[[noreturn]] void fail_on_restart_file(std::string_view verb, const std::string& path) {
  const std::string cause = error_text(errno);
  throw std::runtime_error(fmt::format("cannot {} the file {:?}: {}", verb, path, cause));
}

void check_is_regular(const struct stat& status, const std::string& path) {
  if (S_ISREG(status.st_mode)) return;
  throw std::invalid_argument(fmt::format("{:?} is not a regular file", path));
}

// Follows links, so that a link stays a link, also if its file does not exist yet.
std::filesystem::path name_to_replace(const std::string& path) {
  std::filesystem::path target = path;
  while (is_symlink(target)) {
    // Such a link leads to an open file, whatever has its name by now.
    struct statfs system {};
    if (statfs((target.parent_path() / ".").c_str(), &system) == 0 &&
        system.f_type == PROC_SUPER_MAGIC) {
      throw std::invalid_argument(fmt::format(
          "{:?} stands for an open file, which cannot be replaced; give a file's own name", path));
    }
    target = target.parent_path() / read_symlink(target);
  }
  return target;
}

// A write past the limit raises SIGXFSZ, which ends the process.
void check_file_size_limit(const std::string& path, size_t bytes) {
  rlimit limit{};
  if (getrlimit(RLIMIT_FSIZE, &limit) != 0 || bytes <= limit.rlim_cur) return;
  throw std::runtime_error(
      fmt::format("cannot write the file {:?}: {}; it has {} bytes, and `ulimit -f` allows {}",
                  path, error_text(EFBIG), bytes, limit.rlim_cur));
}

}  // namespace

void pack_restart_file(FieldPacker& fields, std::string name, const std::string& path) {
  const Descriptor file = Descriptor::of_file(open_to_read(AT_FDCWD, path.c_str()));
  const auto size_and_time = [&] {
    struct stat status {};
    if (!file || fstat(file.get(), &status) != 0) fail_on_restart_file("read", path);
    check_is_regular(status, path);
    return std::tuple(status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec);
  };
  const auto before = size_and_time();
  const auto size = static_cast<uint64_t>(std::get<0>(before));
  fields.add({std::move(name), {std::string(kTypeOfBytes), false, {size}}}, [&](char* room) {
    uint64_t done = 0;
    while (done < size) {
      const ssize_t count = TEMP_FAILURE_RETRY(read(file.get(), room + done, size - done));
      if (count < 0) fail_on_restart_file("read", path);
      if (count == 0) break;
      done += count;
    }
    char beyond = 0;
    const ssize_t more = TEMP_FAILURE_RETRY(read(file.get(), &beyond, 1));
    if (more < 0) fail_on_restart_file("read", path);
    if (size_and_time() != before) {
      throw std::runtime_error(
          fmt::format("the file {:?} changed while it was read; close it before the put", path));
    }
    if (done == size && more == 0) return;
    throw std::invalid_argument(fmt::format(
        "the file {:?} does not have the {} bytes that its file system says; save a copy of it",
        path, size));
  });
}

void replace_restart_file(const std::string& path, std::string_view bytes) {
  namespace fs = std::filesystem;
  struct stat old {};
  const bool exists = stat(path.c_str(), &old) == 0;
  if (exists) check_is_regular(old, path);
  if (!exists && errno != ENOENT) fail_on_restart_file("write", path);  // As for a loop of links.
  check_file_size_limit(path, bytes.size());
  const fs::path target = name_to_replace(path);
  const fs::path draft =
      target.parent_path() /
      fmt::format(".holdfast-{:08x}{:08x}", randombytes_random(), randombytes_random());
  const mode_t mode = exists ? old.st_mode & 0777 : 0666;
  const Descriptor file =
      Descriptor::of_file(open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file) fail_on_restart_file("write", path);
  absl::Cleanup remove_draft = [&] { unlink(draft.c_str()); };
  if (exists) fchmod(file.get(), mode);  // Undoes the umask, where the file system has modes.
  while (!bytes.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(file.get(), bytes.data(), bytes.size()));
    if (count < 0) fail_on_restart_file("write", path);
    bytes.remove_prefix(count);
  }
  if (fsync(file.get()) != 0 || std::rename(draft.c_str(), target.c_str()) != 0) {
    fail_on_restart_file("write", path);
  }
  std::move(remove_draft).Cancel();
}

}  // namespace holdfast::core
