#pragma once

#include <deque>
#include <set>

#include "protocol/membership/context.h"

namespace holdfast::core {

class CouncilClient;

// Tells the council of suspended ranks that are still at work, so that the job does not close under
// them. Any message counts, and any rank reports it, as the link to the council may be the bad one.
// A report costs a view, so a rank gets one about every 12 s, and none for a shorter suspension.
class Sightings {
 public:
  Sightings(const Context& context, CouncilClient& council_client)
      : context_(context), council_client_(council_client) {}

  // Returns whether there is now something to ask the council.
  bool on_heard(Member from) {
    return !context_.view->is_up(from) && !context_.view->is_gone(from) && report(from);
  }
  // On a launcher's word. That also counts for a drained rank, though its process is gone.
  void await_restart(Member who);
  void tick();

 private:
  bool report(Member who);

  const Context& context_;
  CouncilClient& council_client_;
  Time period_ends_ = Time::min();
  std::deque<Epoch> views_{Epoch{}};  // When each of the last periods began.
  std::set<Member> reported_;         // In this period.
};

}  // namespace holdfast::core
