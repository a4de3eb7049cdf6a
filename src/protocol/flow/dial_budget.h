#pragma once

#include <algorithm>

#include "base/types.h"

namespace holdfast::core {

// Spaces a rank's dials out while most of them go unanswered. TCP slows a connection down on a
// congested network, but nothing slows new ones, and their handshakes alone can keep it full.
class DialBudget {
 public:
  // When the next dial may begin.
  [[nodiscard]] Time next_at() const {
    return is_spent() && !answered_ ? last_dial_ + kGap : Time::min();
  }

  void on_dial(Time now) {
    debt_ = std::max(debt_ - (now - last_dial_) / 2, Duration{});
    last_dial_ = now;
    answered_ = false;
  }
  void on_unanswered() { debt_ = std::min(debt_ + kGap, kMostDebt); }

  // Returns whether that lets a dial begin which had to wait.
  bool on_answered() {
    const bool was_spent = is_spent();
    debt_ = std::max(debt_ - kGap / 2, Duration{});
    answered_ = true;
    return was_spent;
  }

 private:
  static constexpr Duration kGap = std::chrono::milliseconds(250);
  // Well above the dials that a lost chassis swallows before its ranks are suspended.
  static constexpr Duration kAllowedDebt = 32 * kGap;
  static constexpr Duration kMostDebt = 40 * kGap;

  [[nodiscard]] bool is_spent() const { return debt_ > kAllowedDebt; }

  Duration debt_{};  // Counted in time, which also pays it off.
  Time last_dial_;
  bool answered_ = false;  // Since then.
};

}  // namespace holdfast::core
