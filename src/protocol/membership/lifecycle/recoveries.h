#pragma once

#include <optional>
#include <set>
#include <vector>

#include "protocol/membership/council/proposer.h"

namespace holdfast::core {

// Serves Op::kRecover. Ranks that are declared dead are probed first, and must not answer. Then
// this rank proposes the recovery itself: to the council if a majority of it remains, and otherwise
// to every survivor, all of whom must agree, as any of them may hold the council's last decision.
//
// Ranks that the view lists as dead need not be declared again. They are probed too, and vote only
// if they are heard from, or if a restart of theirs is on record.
//
// If the dead could have decided views, those are given up, and the recovery begins an era.
// Leavers that survive are then probed too, as only they know whether they asked such a view to go.
//
// The call ends kOk; kCancelled if it needs Recovery::accept_old_values; kConflict with the ranks
// that still answer; or kUnknown with the voters that did not answer (both as an encoded vector of
// Rank); or kUnavailable while another is running.
class Recoveries {
 public:
  Recoveries(const Context& context, const Acceptor& acceptor, Proposer& proposer)
      : context_(context), acceptor_(acceptor), proposer_(proposer) {}

  void on_call(CallId id, const Call& call, ProbeAnswer::Work own);
  // The same for a restart that would need the vote of the seat that it replaces. The old
  // process's kernel has said that it has ended, so it is not probed.
  void force_join(const Join& join);
  void on_heard(Member from);
  void on_probe_answer(Member from, Time sent, ProbeAnswer::Work work);
  void on_later_view(Member from, Epoch epoch);
  void on_view();
  void on_own_pause();
  void end_all(Status status);
  Time tick();

  [[nodiscard]] bool has_proposer() const { return attempt_ && attempt_->proposing; }

 private:
  struct Attempt {
    std::optional<CallId> id;  // None for force_join.
    Change change;
    Recovery request;                // Its dead are sorted.
    std::vector<Member> known_dead;  // Not declared, but dead in the view. Sorted.
    std::vector<Rank> answering;
    std::set<Member> willing;  // Survivors that have said that they do not have to go.
    Epoch first_epoch;
    Epoch heard_of;  // The latest that a survivor is known to hold.
    Time began;
    Time deadline;
    Time due;
    size_t probes = 0;
    bool proposing = false;
  };

  void begin(std::optional<CallId> id, Change change, Recovery request,
             std::set<Member> willing = {});
  [[nodiscard]] std::vector<Restart> unseen_restarts() const;
  void find_known_dead();
  // The request, with the known dead declared too.
  [[nodiscard]] Recovery all_dead() const;
  [[nodiscard]] bool survives(Member who, const Recovery& recovery) const;
  [[nodiscard]] bool council_survives(const Recovery& recovery) const;  // Most of its seats do.
  [[nodiscard]] bool risks_old_values() const;
  [[nodiscard]] bool may_propose() const;
  void probe();
  void propose();
  void end(Status status, const std::vector<Rank>& ranks = {});

  const Context& context_;
  const Acceptor& acceptor_;
  Proposer& proposer_;
  std::optional<Attempt> attempt_;
  std::vector<Member> to_probe_;
};

}  // namespace holdfast::core
