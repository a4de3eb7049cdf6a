#pragma once

#include "testing/sim/faults/injector.h"

namespace holdfast::sim {

// Ranks that call close or leave while others work on. A process exits when its call returns.
class Departures final : Observer {
 public:
  explicit Departures(Cluster& cluster) : cluster_(cluster) { cluster.watch(*this); }

  void close(const Ranks& ranks) { depart(ranks, Op::kClose, kForGood); }
  // Each is started again `absence` after it has gone.
  void leave(const Ranks& ranks, Span absence, bool after_error = false) {
    depart(ranks, Op::kLeave, absence, after_error ? kAfterError : 0);
  }
  // Asks for each rank apart, through itself, so that the requests race.
  void drain(const Ranks& ranks, Span absence);
  void stop_restarts() { restarts_stopped_ = true; }

 private:
  void depart(const Ranks& ranks, Op op, Span absence, uint64_t argument = 0);
  void on_view(const Process& process) override;
  void exit(Process& process, Span absence);

  Cluster& cluster_;
  Span absence_after_drain_{};
  bool restarts_stopped_ = false;
};

// Has a leaver go even if the floor needs it, as `holdfast serve` does after SIGTERM.
void make_go(Cluster& cluster, Rank leaver);

}  // namespace holdfast::sim
