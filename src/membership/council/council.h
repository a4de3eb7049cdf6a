#pragma once

#include "membership/council/council_upkeep.h"
#include "membership/council/proposer.h"
#include "membership/detector/node_death_check.h"

namespace holdfast::core {

// The work of one seat (a member of the council): collects the requests that reach it in an agenda,
// and proposes them in batches.
class Council {
 public:
  Council(const Context& context, Proposer& proposer, const CouncilUpkeep& upkeep,
          NodeDeathCheck& node_death_check)
      : context_(context),
        proposer_(proposer),
        upkeep_(upkeep),
        node_death_check_(node_death_check) {}

  // `epoch` is the latest view that any of the requests arose in.
  void on_requests(Requests&& requests, Epoch epoch);
  void on_view(bool standings_changed);
  void on_own_pause() { agenda_.accusations.clear(); }
  // Must not run while a recovery has the proposer.
  Time tick();

 private:
  [[nodiscard]] Time due_for(const Requests& requests) const;
  [[nodiscard]] Time accusations_due() const;
  [[nodiscard]] Duration pace() const;
  std::optional<Change> draft();
  void report_deadlock();
  void greet_other_seats();

  const Context& context_;
  Proposer& proposer_;
  const CouncilUpkeep& upkeep_;
  NodeDeathCheck& node_death_check_;
  std::vector<Member> greeted_;
  Requests agenda_;
  Epoch agenda_epoch_;
  Time due_ = kNever;
  Time accusations_expire_ = kNever;
  // When, and in which view, a rank last went up or down or began to leave.
  Time standings_changed_ = Time::min();
  Epoch standings_epoch_;
  Time paced_until_;  // When the views so far would have ended, at one for each pace().
  uint32_t expiries_ = 0;
  bool new_accusations_ = false;
  bool deadlock_reported_ = false;
};

}  // namespace holdfast::core
