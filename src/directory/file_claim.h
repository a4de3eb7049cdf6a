#pragma once

#include <filesystem>

namespace holdfast::core {

// The right to replace a file on a shared file system, which may have no locks and no hard links.
//
// The claim is the directory FILE.claim, and its one entry is the holder's draft, under a name of
// its own. A directory can be renamed onto no other that has entries, so only one process gets in.
// A holder that seems dead is evicted by removing its draft. That is safe even if it was only
// paused, as it then has nothing to commit. Throws std::filesystem::filesystem_error.
class FileClaim {
 public:
  explicit FileClaim(std::filesystem::path file);
  FileClaim(const FileClaim&) = delete;
  FileClaim& operator=(const FileClaim&) = delete;
  ~FileClaim();

  // Write the new contents here, before acquire().
  [[nodiscard]] std::filesystem::path draft() const { return own_ / name_; }
  // Waits for other holders. If commit() then succeeds, no other claim did in between.
  void acquire();
  // Puts the draft in the file's place. False if this claim was evicted.
  [[nodiscard]] bool commit();

 private:
  std::filesystem::path file_;
  std::string name_;
  std::filesystem::path own_;
  std::filesystem::path claim_;
};

}  // namespace holdfast::core
