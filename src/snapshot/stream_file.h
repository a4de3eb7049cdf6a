#pragma once

#include "base/value.h"
#include "snapshot/file.h"

namespace holdfast::core {

// A new range's file or pack. It goes to the disk past the page cache, where the file system allows
// that: filling the cache costs more processor time than all the rest of a save.
class StreamFile {
 public:
  explicit StreamFile(const std::filesystem::path& path);  // Begins it with the preamble.

  void add(std::string_view bytes);
  // Returns the checksum of what went into the file.
  uint32_t add_summing(std::string_view bytes);
  void finish();  // Syncs and closes it.

  [[nodiscard]] uint64_t bytes() const { return bytes_; }

 private:
  void add(std::string_view bytes, absl::FunctionRef<void(std::string_view)> on_copied);

  File file_;
  Value memory_;
  std::span<char> buffer_;  // The aligned part of `memory_`.
  uint64_t bytes_ = 0;
};

}  // namespace holdfast::core
