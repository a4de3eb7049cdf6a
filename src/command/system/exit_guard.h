#pragma once

#include <sys/types.h>

#include <atomic>
#include <functional>
#include <thread>

namespace holdfast::tools {

// While it lives, the ranks that it watches cannot end themselves. It traces their programs'
// threads, and keeps one waiting that is about to exit, exec or take a fatal signal. The library's
// threads are not traced, so the rank still serves. Only SIGKILL from outside ends it.
//
// A process that may not be traced, or has a debugger, is left as it is.
class ExitGuard {
 public:
  using Watch = std::function<void(pid_t)>;  // It passes over a process that is no rank.

  // Calls `choose` on its own thread, and returns once that has.
  explicit ExitGuard(const std::function<void(const Watch&)>& choose);
  ExitGuard(const ExitGuard&) = delete;
  ExitGuard& operator=(const ExitGuard&) = delete;
  ~ExitGuard();  // Each rank ends in the way that it first tried.

  [[nodiscard]] bool has_missed_rank() const { return has_missed_rank_; }

 private:
  bool has_missed_rank_ = false;
  std::atomic<bool> is_lifted_ = false;
  std::atomic<bool> has_ended_ = false;
  std::thread thread_;
};

}  // namespace holdfast::tools
