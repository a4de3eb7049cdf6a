#pragma once

#include "membership/context.h"

namespace holdfast::core {

// Makes the ranks of a node take turns at moving blocks while they are short of processor time.
//
// If all began at once, as in a checkpoint, every block would be late, and every small call would
// wait for a processor behind all of them. No measured delay could warn of that in time, so the
// ranks see each other's turns on their boards. A rank whose mates move no block never waits. See
// journal/busy-processors.md.
class NodeTurns {
 public:
  explicit NodeTurns(const Context& context) : context_(context) {}

  // When to ask again, or Time::min() if a block may begin. The rank that was served longest ago
  // goes first.
  [[nodiscard]] Time ready_at();
  void on_begun();
  void on_served();  // A block that fails keeps its rank's place, for a few tries.
  void on_ended();

 private:
  [[nodiscard]] bool must_wait() const;
  void post(uint64_t place, Time until) const;

  const Context& context_;
  uint32_t blocks_ = 0;  // Under way.
  uint32_t tries_ = 0;   // From this place.
  uint64_t place_ = 1;
  Time refused_at_ = Time::min();
};

}  // namespace holdfast::core
