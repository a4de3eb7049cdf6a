#pragma once

#include <optional>

#include "protocol/membership/context.h"

namespace holdfast::core {

// Ends a job whose council can never decide again, as most of its seats are known to have exited.
// One Roll goes round the ring, from each rank that has finished to the next that still runs, so no
// rank hears from more than its neighbour. If it gets all the way, nobody is left to serve.
//
// Neither silence nor a refusal lets it pass a rank. That rank may be at work behind a cut cable or
// a firewall, and those that have finished may hold its last copies. And a roll counts only within
// one view, since a rank that has exited in an older view may be at work again in a newer one. All
// who know that view may have exited too, so the last rank also reads which restarts are on record.
class RollCall {
 public:
  explicit RollCall(const Context& context) : context_(context) {}

  void on_finished();
  void on_roll(Member from, Epoch epoch);
  // A recovery may yet carry on with this rank's vote, and so needs its copies. Only a roll that
  // comes after that recovery's time is up counts.
  void hold();
  Time tick();

  [[nodiscard]] bool everyone_is_done() const { return done_in_ == context_.view->epoch(); }

 private:
  [[nodiscard]] bool council_is_gone() const;
  [[nodiscard]] bool can_skip(Rank rank) const;
  [[nodiscard]] bool is_first() const;
  bool awaits_thin_ranks();
  void pass_on();
  void check_restarts();

  const Context& context_;
  Time due_ = kNever;  // Until this rank has finished.
  Time council_gone_at_ = kNever;
  Time held_until_ = Time::min();
  std::optional<Epoch> roll_of_;  // The view of the last roll that came.
  // The view in which the roll has got all the way, while the restarts are being read.
  std::optional<Epoch> complete_in_;
  std::optional<Epoch> done_in_;
};

}  // namespace holdfast::core
