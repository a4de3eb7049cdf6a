#pragma once

#include <optional>

#include "protocol/membership/context.h"

namespace holdfast::core {

// The other ranks of `rank`'s node that `asker` probes when it doubts `rank`. None on its own node.
Members siblings_of(const View& view, Rank rank, Rank asker);

// When a byte last came from `rank` or those siblings. A node that has just queued more than its
// link carries answers no probe for a while, but is anything but silent.
Time node_last_heard(const Context& context, Rank rank);

// Finds out what has become of a suspect's node, by probing the other ranks there, its siblings.
// If none answers, the node is gone. The first that does is the best witness of the suspect, as no
// queue or lost packet lies between the two.
class NodeCheck {
 public:
  NodeCheck(const Context& context, Rank suspect);

  // Returns whether `from` is the first sibling to be heard.
  bool on_heard(Member from);
  void on_link_lost(Member peer);

  [[nodiscard]] Time began() const { return began_; }
  [[nodiscard]] std::optional<Member> first_heard() const { return first_heard_; }
  // Whether every sibling has been probed, and none has answered.
  [[nodiscard]] bool is_silent() const { return !first_heard_ && all_left_ && !probed_.empty(); }
  // Whether so many probes went over open links that lost packets cannot explain their silence.
  [[nodiscard]] bool is_broad() const { return over_open_links_ >= 3; }
  [[nodiscard]] bool has_lost_a_link() const { return awaited_.size() < probed_.size(); }
  [[nodiscard]] bool awaits_answers() const { return !first_heard_ && !awaited_.empty(); }

 private:
  Members probed_;
  Members awaited_;
  Time began_;
  std::optional<Member> first_heard_;
  uint32_t over_open_links_ = 0;
  bool all_left_ = true;
};

}  // namespace holdfast::core
