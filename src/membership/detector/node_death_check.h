#pragma once

#include <set>
#include <vector>

#include "membership/context.h"
#include "membership/detector/detector_timeouts.h"

namespace holdfast::core {

// Finds the rest of a killed node. Linux frees a process's memory before it closes its sockets, so
// ranks that were killed together are found dead tens of milliseconds apart. A seat that hears of
// one probes the other ranks of its node, and accuses them all if a second is dead and none has
// answered.
class NodeDeathCheck {
 public:
  NodeDeathCheck(const Context& context, const DetectorTimeouts& timeouts)
      : context_(context), timeouts_(timeouts) {}

  void on_dead(Member dead);
  void on_probe_answer(Member from, Time sent);
  void on_own_pause() { checks_.clear(); }
  // Adds its own to `accusations`.
  Time tick(std::vector<Accusation>& accusations);

 private:
  struct Check {
    Epoch epoch;
    Time began;
    std::set<Rank> dead;
  };

  [[nodiscard]] NodeId node_of(const Check& check) const;
  [[nodiscard]] Members remaining(const Check& check) const;

  const Context& context_;
  const DetectorTimeouts& timeouts_;
  std::vector<Check> checks_;
};

}  // namespace holdfast::core
