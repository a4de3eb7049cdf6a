#pragma once

#include <set>
#include <vector>

#include "membership/context.h"
#include "membership/patience.h"

namespace holdfast::core {

// Finds the rest of a killed node. Linux frees a process's memory before it closes its sockets, so
// ranks that were killed together are found dead tens of milliseconds apart. A seat that hears of
// one probes its neighbours, and gives up on them if a second is dead and none has answered.
class Vigils {
 public:
  Vigils(Context& context, const Patience& patience) : context_(context), patience_(patience) {}

  void on_dead(Member dead);
  void on_probe_answer(Member from, Time sent);
  void listen_afresh() { vigils_.clear(); }
  // Adds to `accusations` the ranks that it gives up on.
  Time tick(std::vector<Accusation>& accusations);

 private:
  struct Vigil {
    Epoch epoch;
    Time began;
    std::set<Rank> dead;
  };

  [[nodiscard]] NodeId node_of(const Vigil& vigil) const;
  [[nodiscard]] Members remaining(const Vigil& vigil) const;

  Context& context_;
  const Patience& patience_;
  std::vector<Vigil> vigils_;
};

}  // namespace holdfast::core
