#pragma once

#include <deque>
#include <map>

#include "membership/context.h"
#include "membership/view/view_news.h"

namespace holdfast::core {

// The brake on suspensions that feed each other. Each one makes work for the suspect's partners,
// and on full links that can silence them in turn, faster than any round trip can tell of it.
//
// Hardware fails in single incidents, so two in half a minute are found at full speed. Each further
// one makes the whole job wait longer. And a node that soon came back by itself was only slow.
// Every rank sees the same views, so all agree without a message. Refusals are never slowed.
class Wariness {
 public:
  explicit Wariness(const Context& context) : context_(context) {}

  void on_view(const ViewNews& news);
  // What to add to each step of an inquiry into `suspect`.
  [[nodiscard]] Duration about(Rank suspect) const;

 private:
  struct Record {
    Time suspended_at = Time::min();
    Time slow_until = Time::min();
  };

  [[nodiscard]] Rank key_of(Rank rank) const;

  const Context& context_;
  std::deque<Time> incidents_;    // When each began, oldest first.
  std::map<Rank, Record> nodes_;  // By first rank, as a restart elsewhere renumbers the nodes.
};

}  // namespace holdfast::core
