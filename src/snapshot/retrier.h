#pragma once

#include <algorithm>
#include <chrono>

#include "base/types.h"

namespace holdfast::core {

// Paces the retries of a snapshot or a restore, and says when they have gone on for too long.
class Retrier {
 public:
  using Clock = std::chrono::steady_clock;

  explicit Retrier(Duration limit) : limit_(limit) {}

  void renew() { *this = Retrier(limit_); }
  // Restarts the time limit, but keeps the rests as long as they have grown.
  void renew_limit() { forgiven_ = spent_; }

  // Call after each try that got nowhere.
  [[nodiscard]] bool exhausted() {
    const Clock::time_point now = Clock::now();
    // A longer gap is a pause of this process, which says nothing about the others.
    spent_ += std::min<Duration>(std::chrono::duration_cast<Duration>(now - last_), kLongestTry);
    last_ = now;
    return spent_ - forgiven_ >= limit_;
  }

  // How long to rest before the next try: a small share of the wait so far.
  [[nodiscard]] Duration rest() const { return std::clamp(spent_ / 8, kLeastRest, kMostRest); }

 private:
  static constexpr Duration kLongestTry = std::chrono::seconds(3);
  static constexpr Duration kLeastRest = std::chrono::milliseconds(2);
  static constexpr Duration kMostRest = std::chrono::milliseconds(100);

  Duration limit_;
  Duration spent_{};
  Duration forgiven_{};
  Clock::time_point last_ = Clock::now();
};

}  // namespace holdfast::core
