#pragma once

#include "membership/council/council_upkeep.h"
#include "membership/council/proposer.h"
#include "membership/detector/node_death_check.h"

namespace holdfast::core {

// A seat's agenda: gathers the requests that reach it, and proposes them in batches.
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
  void listen_afresh() { agenda_.accusations.clear(); }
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
  Time standings_changed_ = Time::min();
  Time paced_until_;  // When the views so far would have ended, had they kept the pace.
  Epoch standings_epoch_;
  uint32_t expiries_ = 0;
  bool new_accusations_ = false;
  bool deadlock_reported_ = false;
};

}  // namespace holdfast::core
