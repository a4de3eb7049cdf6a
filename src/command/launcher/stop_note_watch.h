#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <memory>
#include <optional>

#include "node/runtime/background_tasks.h"

namespace holdfast::tools {

// Looks for the note of `serve --stop`, on a thread of its own, as the job's directory may hang.
class StopNoteWatch {
 public:
  using Clock = std::chrono::steady_clock;

  StopNoteWatch(std::filesystem::path directory, Clock::duration period);
  ~StopNoteWatch() { tasks_.finish({}); }

  // Never waits. It begins the next look if that is due.
  bool has_appeared();

 private:
  struct Look {
    std::filesystem::path directory;
    std::optional<std::filesystem::path> note;
    std::atomic<bool> has_found = false;

    void take();
  };

  const std::shared_ptr<Look> look_ = std::make_shared<Look>();
  const Clock::duration period_;
  Clock::time_point next_look_;
  core::BackgroundTasks tasks_;
};

}  // namespace holdfast::tools
