#pragma once

#include <chrono>
#include <set>

#include "command/launcher/job.h"
#include "node/directory/directory.h"
#include "node/directory/launcher_marks.h"

namespace holdfast::tools {

// A job starts only once all its ranks have arrived. If one has ended, this tells those that wait
// in `open`, which cannot tell it from a slow one. Programs that open no store there see nothing.
class StartWatch {
 public:
  // Make it before the ranks start. With no directory yet, no earlier job is on record.
  explicit StartWatch(const std::filesystem::path& directory);

  [[nodiscard]] uint64_t earlier_launch() const { return earlier_ ? earlier_->launch().value : 0; }
  void note(const Exit& exit);
  [[nodiscard]] bool has_started() const { return has_started_; }  // Known once a rank has ended.
  void review(const std::filesystem::path& directory);             // Call it often.

 private:
  using Clock = std::chrono::steady_clock;

  std::optional<core::JobRecord> earlier_;
  std::set<core::Rank> exited_;
  core::LauncherMarks::Exits exits_;
  bool has_started_ = false;
  Clock::time_point tell_at_ = Clock::time_point::max();
};

}  // namespace holdfast::tools
