#pragma once

#include <chrono>
#include <csignal>
#include <utility>

namespace holdfast::tools {

// Keeps a rank that fails again and again from being restarted for ever.
class RespawnBudget {
 public:
  // Whether a rank that has just ended, with this code as a shell gives it, is to start again.
  // One that `was_held_up` (JobNotes::is_held_up) has only run out of time, unless it failed at
  // once.
  bool spend(int code, bool was_held_up) {
    const auto now = std::chrono::steady_clock::now();
    const auto life = now - std::exchange(started_, now);
    const bool has_only_waited = was_held_up && life > kShortestWait;
    if (life > kLongLife) spent_ = 0;
    if (has_only_waited) return true;
    // A kill from outside says little about the program.
    spent_ += code == 128 + SIGKILL ? 1 : kKillsPerFailure;
    return spent_ / kKillsPerFailure <= kMostFailures;
  }

 private:
  static constexpr std::chrono::seconds kLongLife{600};
  static constexpr std::chrono::seconds kShortestWait{1};
  static constexpr int kMostFailures = 3;
  static constexpr int kKillsPerFailure = 100;

  std::chrono::steady_clock::time_point started_ = std::chrono::steady_clock::now();
  int spent_ = 0;
};

}  // namespace holdfast::tools
