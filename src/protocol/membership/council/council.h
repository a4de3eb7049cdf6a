#pragma once

#include <map>
#include <set>

#include "protocol/membership/council/chair.h"
#include "protocol/membership/council/council_upkeep.h"
#include "protocol/membership/council/proposer.h"

namespace holdfast::core {

// A hop holds a petition that is not urgent for so long, to merge it with others.
inline constexpr Duration kLazyRelayWait = std::chrono::milliseconds(10);

// The work of one seat (a member of the council): collects the requests that reach it in an agenda.
// The chair proposes them in batches, and any other seat refers them to the chair.
class Council {
 public:
  Council(const Context& context, Proposer& proposer, const CouncilUpkeep& upkeep)
      : context_(context), proposer_(proposer), upkeep_(upkeep) {}

  // `epoch` is the latest view that any of the requests arose in.
  void on_requests(Requests&& requests, Epoch epoch);
  void on_receipt(Member from);
  // False while this seat's ballot finds no quorum. It then gives no receipts, so that a later
  // seat, which may reach more of the council, takes over.
  [[nodiscard]] bool can_decide() const;
  void on_view(bool standings_changed);
  void on_own_pause() {
    agenda_.accusations.clear();
    agenda_.complaints.clear();
  }
  // Must not run while a recovery has the proposer.
  Time tick();

 private:
  [[nodiscard]] Time due_for(const Requests& requests) const;
  [[nodiscard]] Time accusations_due() const;
  [[nodiscard]] Duration pace() const;
  Time refer_to(Member chair);
  void drop_withdrawn();
  bool is_worth_a_ballot();
  std::optional<Change> draft();
  void weigh_complaints(Change& change);
  void report_deadlock();
  void greet_other_seats();

  const Context& context_;
  Proposer& proposer_;
  const CouncilUpkeep& upkeep_;
  Chair chair_{context_};
  std::vector<Member> greeted_;
  Requests agenda_;
  Requests unreferred_;                // What has been added to the agenda since the last tick.
  std::optional<Member> referred_to_;  // The chair that was sent the rest of the agenda.
  std::map<Member, Time> accused_at_;  // When each suspect was last accused.
  Epoch agenda_epoch_;
  Time due_ = kNever;
  Time complaints_due_ = kNever;
  std::set<Member> reported_kept_;  // Suspects whose bad paths are borne, and logged.
  Time last_view_ = Time::min();
  // When, and in which view, a rank last went up or down or began to leave.
  Time standings_changed_ = Time::min();
  Epoch standings_epoch_;
  Time paced_until_;  // When the views so far would have ended, at one for each pace().
  bool new_accusations_ = false;
  bool deadlock_reported_ = false;
};

}  // namespace holdfast::core
