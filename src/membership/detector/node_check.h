#pragma once

#include "membership/context.h"

namespace holdfast::core {

// The other ranks of `rank`'s node that `asker` probes when it doubts `rank`. None on its own node.
Members siblings_of(const View& view, Rank rank, Rank asker);

// Finds out whether a suspect's whole node has gone, by probing its siblings. One answer clears the
// node, so a lost packet cannot condemn it.
class NodeCheck {
 public:
  NodeCheck(const Context& context, Rank suspect);

  void on_heard(Member from);
  void on_link_lost(Member peer);

  [[nodiscard]] Time began() const { return began_; }
  // Whether so many were probed that lost packets cannot explain their silence.
  [[nodiscard]] bool is_broad() const { return probed_.size() >= 3; }
  // Whether every sibling has been probed, and none has answered.
  [[nodiscard]] bool is_silent() const { return !heard_ && all_left_ && !probed_.empty(); }
  [[nodiscard]] bool has_lost_a_link() const { return lost_; }
  [[nodiscard]] bool awaits_answers() const { return !heard_ && !awaited_.empty(); }

 private:
  Members awaited_;
  Members probed_;
  Time began_;
  bool all_left_ = true;
  bool heard_ = false;
  bool lost_ = false;
};

}  // namespace holdfast::core
