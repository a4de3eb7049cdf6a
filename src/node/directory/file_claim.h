#pragma once

#include <filesystem>
#include <vector>

namespace holdfast::core {

// The right to replace a file on a shared file system, which may have no locks and no hard links,
// and may rename nothing but a file within its directory.
//
// A process bids by renaming its draft to .FILE.bid.NAME, and holds the claim if it then sees no
// other bid. Of two that bid at once, at least one sees the other. A bidder that seems dead is
// evicted by removing its bid. That is safe even if it was only paused, as it then has nothing to
// commit. Throws std::filesystem::filesystem_error.
class FileClaim {
 public:
  explicit FileClaim(std::filesystem::path file);
  FileClaim(const FileClaim&) = delete;
  FileClaim& operator=(const FileClaim&) = delete;
  ~FileClaim();

  // Write the new contents here, before acquire().
  [[nodiscard]] const std::filesystem::path& draft() const { return draft_; }
  // Waits for other holders. If commit() then succeeds, no other claim did in between.
  void acquire();
  // Puts the draft in the file's place. False if this claim was evicted.
  [[nodiscard]] bool commit() { return commit_as(file_); }
  // Or in that of a neighbour, which the same claim guards.
  [[nodiscard]] bool commit_as(const std::filesystem::path& file);

 private:
  [[nodiscard]] std::vector<std::filesystem::path> rival_bids() const;

  std::filesystem::path file_;
  std::string bid_prefix_;
  std::filesystem::path draft_;
  std::filesystem::path bid_;
};

}  // namespace holdfast::core
