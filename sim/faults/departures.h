#pragma once

#include "sim/faults/injector.h"

namespace holdfast::sim {

// Ranks that call close or leave while others work on. A process exits when its call returns.
class Departures {
 public:
  explicit Departures(Cluster& cluster) : cluster_(cluster) {}

  void close(const Ranks& ranks) { depart(ranks, Op::kClose, kForGood); }
  // Each is started again `absence` after it has gone.
  void leave(const Ranks& ranks, Span absence, bool after_error = false) {
    depart(ranks, Op::kLeave, absence, after_error ? kAfterError : 0);
  }
  void stop_restarts() { restarts_stopped_ = true; }

 private:
  void depart(const Ranks& ranks, Op op, Span absence, uint64_t argument = 0);

  Cluster& cluster_;
  bool restarts_stopped_ = false;
};

}  // namespace holdfast::sim
