#pragma once

#include <chrono>
#include <csignal>
#include <utility>

namespace holdfast::tools {

// Keeps a rank that fails again and again from being restarted for ever.
class RespawnBudget {
 public:
  // Whether a rank that has just ended, with this code as a shell gives it, is to start again.
  bool spend(int code) {
    const auto now = std::chrono::steady_clock::now();
    if (now - std::exchange(started_, now) > kLongLife) spent_ = 0;
    // A kill from outside says little about the program.
    spent_ += code == 128 + SIGKILL ? 1 : kKillsPerFailure;
    return spent_ <= kMostFailures * kKillsPerFailure;
  }

 private:
  static constexpr std::chrono::seconds kLongLife{600};
  static constexpr int kMostFailures = 3;
  static constexpr int kKillsPerFailure = 100;

  std::chrono::steady_clock::time_point started_ = std::chrono::steady_clock::now();
  int spent_ = 0;
};

}  // namespace holdfast::tools
