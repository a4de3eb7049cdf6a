#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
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

// This node cannot read a file that may well be sound.
class UnreadableSnapshot : public SnapshotError {
 public:
  using SnapshotError::SnapshotError;
};

// Throws BrokenSnapshot if `cause` says that the file does not exist, and else UnreadableSnapshot.
[[noreturn]] void throw_read_error(std::string_view action, const std::filesystem::path& path,
                                   std::error_code cause);

// In quotes, with control characters escaped.
std::string quoted_path(const std::filesystem::path& path);

inline constexpr std::string_view kPartialMark = ".partial-";
// A hasty save is about to be killed. It is published first and synced afterwards, so that
// the kernel can write it out if the kill comes in between. Every writer knows it by the end of its
// directory's name.
inline constexpr std::string_view kHastyMark = ".hasty";
// Likewise, a save of one prefix. So a writer that cannot see which fails, and saves no other key.
inline constexpr std::string_view kPrefixMark = ".prefix";
// Likewise, the job's own save into its series, which waits for no other.
inline constexpr std::string_view kSeriesMark = ".series";
inline bool is_hasty(const std::filesystem::path& directory) {
  const std::string name = directory.filename();
  return name.ends_with(kHastyMark) && name.find(kPartialMark) != std::string::npos;
}

// An open file or directory of a snapshot. Every failure is a SnapshotError.
class File {
 public:
  enum class Mode : uint8_t { kRead, kCreate };

  File(std::filesystem::path path, Mode mode);  // kCreate refuses a file that exists.
  File(const File&) = delete;
  File& operator=(const File&) = delete;
  ~File();

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] uint64_t size() const;
  size_t read(std::span<char> buffer);  // Fills it, unless the file ends first.
  void seek(uint64_t offset);
  // Of so many bytes, or nothing if the file ends first. It leaves none of them in the cache.
  std::optional<uint32_t> checksum_at(uint64_t offset, size_t size);
  void write(std::string_view bytes);
  // It is only a wish. A write that the file system will not take so goes through the cache.
  void bypass_cache(bool bypasses);
  // Syncs a growing file in steps, so that its writer shows progress on a slow file system. One
  // sync at the end could take as long as the whole snapshot.
  void sync_if_due();
  // In a hasty save's directory this leaves the file open, for sync_left_open.
  void sync_and_close();
  void close();
  void sync_file_system();
  // For a file of a hasty save that has been published. BeeGFS syncs only the writes of the
  // descriptor that is named, so this takes the one that wrote the file, if this process has it.
  static void sync_left_open(const std::filesystem::path& path);

 private:
  static constexpr uint64_t kLeastSyncStep = uint64_t{1} << 20;
  static constexpr uint64_t kMostSyncStep = uint64_t{32} << 20;
  static constexpr std::chrono::seconds kQuickSync{1};

  File(std::filesystem::path path, int descriptor)
      : path_(std::move(path)), descriptor_(descriptor) {}

  void sync();
  [[noreturn]] void fail(std::string_view action) const;

  std::filesystem::path path_;
  int descriptor_;
  bool bypasses_cache_ = false;
  uint64_t unsynced_bytes_ = 0;
  uint64_t sync_step_ = kLeastSyncStep;
  std::optional<std::chrono::steady_clock::duration> half_step_took_;
};

// Makes the name of the directory `path` durable, also if its parent may not be read. For a moment
// that puts an empty file in it.
void sync_name(const std::filesystem::path& path);

}  // namespace holdfast::core
