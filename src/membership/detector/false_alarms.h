#pragma once

#include <deque>
#include <vector>

#include "membership/context.h"
#include "membership/view/view_news.h"

namespace holdfast::core {

// Counts the job's recent suspensions that proved needless, because the rank was soon back. Every
// rank sees the same views, so all lengthen their timeouts together, also where the cause is one
// that no timer shows, such as a network that drops packets.
class FalseAlarms {
 public:
  explicit FalseAlarms(const Context& context) : context_(context) {}

  void on_view(const ViewNews& news);
  // A node that flaps counts once, and so does a domain that returns all together.
  [[nodiscard]] size_t recent() const;

 private:
  struct Suspension {
    Time time;
    std::vector<Member> members;  // Sorted.
  };
  struct Alarm {
    Time time;
    NodeId node;
    DomainId domain;
  };

  void note_return(Member who);

  const Context& context_;
  std::deque<Suspension> suspensions_;
  std::vector<Alarm> alarms_;  // Oldest first.
};

}  // namespace holdfast::core
