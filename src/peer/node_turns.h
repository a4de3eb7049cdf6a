#pragma once

#include <array>

#include "membership/context.h"

namespace holdfast::core {

// Makes the ranks of a node take turns at moving blocks while they are short of processor time.
//
// If all began at once, as in a checkpoint, every block would be late, and every small call would
// wait for a processor behind all of them. No measured delay could warn of that in time, so the
// ranks see each other's turns on their boards. A rank whose mates move no block never waits.
//
// A turn outlasts a try that fails. Otherwise each rank would do a part of its block, and lose that
// again while the others do theirs. See journal/busy-processors.md.
class NodeTurns {
 public:
  // Each has its own place in the node's line, so that neither can use up the other's turns.
  enum Use : uint8_t { kReads, kWrites, kUses };

  explicit NodeTurns(const Context& context) : context_(context) {}

  // When to ask again, or Time::min() if a block may begin. The rank that was served longest ago
  // goes first.
  [[nodiscard]] Time ready_at(Use use);
  void on_begun(Use use);
  void on_served(Use use);
  void on_ended(Use use);

  // A put has left the gate. If it still lacked its turn, the rank stays in line for its repeat.
  void on_put_withdrawn();
  [[nodiscard]] bool awaits_turn_for_repeat() const { return awaits_turn_for_repeat_; }
  Time tick();

 private:
  struct Claim {
    uint64_t place = 1;
    Time turn_began = kNever;        // Until a block is served.
    bool is_scattering = false;      // So its tries fail for want of time, and are not stuck.
    Time ask_at = Time::min();       // While it is refused.
    Time waits_until = Time::min();  // Its place lapses then.
    Time kept_until = Time::min();   // It has the turn, though no block may be under way.
    Time waits_from;
    Time refused_at = Time::min();
  };

  [[nodiscard]] int64_t turns_before(const Claim& claim) const;
  [[nodiscard]] Duration time_to_return() const;
  void post() const;

  const Context& context_;
  std::array<Claim, kUses> claims_;
  uint32_t blocks_ = 0;  // Under way.
  Time last_begun_;
  bool awaits_turn_for_repeat_ = false;
};

}  // namespace holdfast::core
