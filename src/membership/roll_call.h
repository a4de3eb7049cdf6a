#pragma once

#include <vector>

#include "membership/context.h"

namespace holdfast::core {

// Lets a job close when its council is gone, as after the loss of one of two domains. A rank that
// waits in close checks on the seats now and then. If most are missing it asks every rank, and may
// leave once each has finished, died or long been silent. That takes a link to every rank, so a
// job larger than the link budget waits for `holdfast recover` instead. In a job of any size,
// a rank may leave once it has long heard from nobody: the job has ended without it.
class RollCall {
 public:
  explicit RollCall(Context& context) : context_(context) {}

  void start();
  void stop();
  void on_heard() { lonely_rounds_ = 0; }
  void on_answer(Member from, bool finished);
  void on_refused(Member peer);
  Time tick();

  [[nodiscard]] bool nobody_left_to_serve() const;

 private:
  struct Entry {
    uint32_t unanswered = 0;  // Counting rounds, not time, ignores this rank's own pauses.
    bool refused = false;
    bool finished = false;
  };

  [[nodiscard]] bool is_missing(Member who, uint32_t rounds) const;
  [[nodiscard]] bool council_is_missing(uint32_t rounds) const;
  void ask(Member who);

  Context& context_;
  std::vector<Entry> entries_;  // By rank; empty unless started in a job that is small enough.
  uint32_t lonely_rounds_ = 0;
  Time due_ = kNever;
};

}  // namespace holdfast::core
