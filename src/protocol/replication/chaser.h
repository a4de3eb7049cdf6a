#pragma once

#include "protocol/replication/services.h"

namespace holdfast::core {

class Pipeline;

// Deals with followers that keep a primary waiting: it repeats the round to them, and reports
// those that stay silent.
class Chaser {
 public:
  explicit Chaser(const Services& services) : services_(services) {}

  // Every follower has confirmed something new.
  void on_progress() { waiting_since_ = asked_at_ = one_finished_ = chase_at_ = kNever; }
  // The link to a follower that owes an answer broke.
  void on_link_lost();
  // Returns when to call again, or kNever if no follower owes an answer.
  Time poll(Pipeline& pipeline);

 private:
  void chase(Pipeline& pipeline);

  const Services& services_;
  Time waiting_since_ = kNever;  // For a follower, with no progress meanwhile.
  Time one_finished_ = kNever;   // When some follower first owed nothing in that wait.
  Time asked_at_ = kNever;       // The start of that wait, or its last repeat.
  Time chase_at_ = kNever;
  bool has_lost_link_ = false;
  Time each_asked_ = Time::min();  // When a chain was last given up. Nobody could finish before.
};

}  // namespace holdfast::core
