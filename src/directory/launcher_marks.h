#pragma once

#include <filesystem>

#include "base/types.h"

// Empty files in HOLDFAST_DIR by which restarted ranks tell their launcher how they fared.
// A failure to write or remove one is ignored.
namespace holdfast::core {

class LauncherMarks {
 public:
  explicit LauncherMarks(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // A restart that has not opened the store by the time that the job finishes has come too late.
  void mark_opened(Rank rank) const;
  void forget_opened(Rank rank) const;
  [[nodiscard]] bool has_opened(Rank rank) const;

  // All ranks of that launch have died, and it cannot be resumed. So restarts are of no use.
  void mark_lost(uint64_t launch) const;
  [[nodiscard]] bool is_lost(uint64_t launch) const;

 private:
  void mark(const std::string& name) const;
  [[nodiscard]] bool is_marked(const std::string& name) const;

  std::filesystem::path directory_;
};

}  // namespace holdfast::core
