#pragma once

#include <algorithm>
#include <cstdint>

namespace holdfast::core {

// Keeps the calls that are sent again after mere silence to a small share of those that are
// answered, so that slowness cannot multiply a job's load.
class RepeatBudget {
 public:
  void on_answer() { answers_ = std::min(answers_ + 1, kMostRepeats * kAnswersPerRepeat); }
  bool take() {
    if (answers_ < kAnswersPerRepeat) return false;
    answers_ -= kAnswersPerRepeat;
    return true;
  }

 private:
  static constexpr uint32_t kAnswersPerRepeat = 50;
  static constexpr uint32_t kMostRepeats = 16;

  uint32_t answers_ = kMostRepeats * kAnswersPerRepeat;
};

}  // namespace holdfast::core
