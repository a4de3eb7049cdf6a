#pragma once

#include "sim/injector.h"

namespace holdfast::sim {

// Ranks that call close or leave while others work on. A process exits when its call returns, and
// that throws Violation if the job still needs it.
class Departures {
 public:
  explicit Departures(Cluster& cluster) : cluster_(cluster) {}

  void close(const Ranks& ranks) { depart(ranks, Op::kClose, kForGood); }
  // Each is started again `absence` after it has gone.
  void leave(const Ranks& ranks, Span absence) { depart(ranks, Op::kLeave, absence); }
  void stop_restarts() { restarts_stopped_ = true; }

 private:
  void depart(const Ranks& ranks, Op op, Span absence);
  void check_not_needed(const Process& process);

  Cluster& cluster_;
  bool restarts_stopped_ = false;
};

}  // namespace holdfast::sim
