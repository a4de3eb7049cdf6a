#pragma once

#include <vector>

#include "protocol/replication/services.h"

namespace holdfast::core {

// A follower's doubt of its leader, from the first hedge that it passes on until the leader is
// heard.
//
// The leader counts as late only once a quorum has answered this rank far sooner. Where links or
// processors are full, all answers are slow, and takeovers would only add to the load.
class LeaderDoubt {
 public:
  LeaderDoubt(const Services& services, Term term, Duration patience);

  void keep(const Request& hedge);  // To serve it, if this rank takes over.
  [[nodiscard]] std::vector<Request> take_hedges() { return std::move(hedges_); }
  void on(Member from, const SignOfLife& sign);
  [[nodiscard]] Time began() const { return began_; }
  // Returns when to call again. That is now if the leader is late.
  Time tick();
  [[nodiscard]] bool is_over() const;  // Its calls have been sent again, or have ended.

 private:
  const Services& services_;
  Term term_;
  Duration patience_;
  Time began_;
  Time asked_at_ = kNever;
  Time late_at_ = kNever;
  Members answered_;
  std::vector<Request> hedges_;
};

}  // namespace holdfast::core
