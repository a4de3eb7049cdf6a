#pragma once

#include <optional>

#include "protocol/membership/context.h"

namespace holdfast::core {

// Lets a rank that the job has left behind find that out. It asks the job's record while the rank
// is suspended, or the one before it on the ring is silent and no view says so. Of any group that
// is left behind, at least one is in that position. In a job that works, nobody stays there.
class RecordCheck {
 public:
  explicit RecordCheck(const Context& context) : context_(context) {}

  void on_heard(Member from) { heard_ = heard_ || from == watched_; }
  Time tick();

  // True once for each check that has found the job ended.
  bool says_ended() { return std::exchange(job_has_ended_, false); }

 private:
  void check();
  void ask_a_stranger();

  const Context& context_;
  std::optional<Member> watched_;
  bool heard_ = false;  // Since the last tick.
  uint32_t silent_rounds_ = 0;
  Time due_ = Time::min();
  bool job_has_ended_ = false;
};

}  // namespace holdfast::core
