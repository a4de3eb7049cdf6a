#pragma once

#include <optional>
#include <vector>

#include "membership/context.h"

namespace holdfast::core {

// Lets a job close when its council is gone. A rank that waits in close checks on the seats now and
// then. If most are missing it asks every rank, and may leave once each has finished or died, or
// the job's directory says that it has ended.
//
// Silence is never enough: the silent may be running behind a cut cable, and this rank may hold
// their last copies.
class RollCall {
 public:
  explicit RollCall(const Context& context) : context_(context) {}

  void start();
  void stop();
  void on_heard() { heard_in_round_ = true; }
  void on_answer(Member from, bool finished);
  void on_refused(Member peer);
  Time tick();

  [[nodiscard]] bool nobody_left_to_serve() const { return nobody_left_; }

 private:
  [[nodiscard]] bool is_done(Member who) const;
  [[nodiscard]] bool council_is_missing() const;
  void ask_the_rest();

  const Context& context_;
  // By rank: the process that is known to have finished or died. Empty unless started.
  std::vector<std::optional<Incarnation>> done_;
  std::vector<Member> unanswered_seats_;  // In this round.
  uint32_t next_to_ask_ = 0;
  bool heard_in_round_ = false;
  bool nobody_left_ = false;
  Time due_ = kNever;
};

}  // namespace holdfast::core
