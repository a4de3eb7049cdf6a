#pragma once

#include <filesystem>
#include <span>
#include <stdexcept>
#include <string>
#include <string_view>
#include <system_error>

namespace holdfast::core {

// Saving or loading a snapshot failed. The text names the cause, and the file if there is one.
class SnapshotError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
  // "cannot ACTION PATH: CAUSE", with what to do about the usual causes.
  SnapshotError(std::string_view action, const std::filesystem::path& path, std::error_code cause);
};

// A file of a snapshot is missing or damaged. Any other error says nothing about the snapshot.
class BrokenSnapshot : public SnapshotError {
 public:
  using SnapshotError::SnapshotError;
};

// Throws BrokenSnapshot if `cause` says that the file does not exist, and else SnapshotError.
[[noreturn]] void throw_read_error(std::string_view action, const std::filesystem::path& path,
                                   std::error_code cause);

// In quotes, with control characters escaped.
std::string quoted_path(const std::filesystem::path& path);

// An open file or directory of a snapshot. Every failure is a SnapshotError.
class File {
 public:
  enum class Mode : uint8_t { kRead, kCreate };

  File(std::filesystem::path path, Mode mode);  // kCreate refuses a file that exists.
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  size_t read(std::span<char> buffer);  // Fills it, unless the file ends first.
  void seek(uint64_t offset);
  void write(std::string_view bytes);
  void sync_and_close();

 private:
  [[noreturn]] void fail(std::string_view action) const;

  std::filesystem::path path_;
  int descriptor_;
};

}  // namespace holdfast::core
