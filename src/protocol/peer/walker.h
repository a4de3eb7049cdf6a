#pragma once

#include "protocol/replication/ranges.h"

namespace holdfast::core {

// Serves the walks that visit this rank. Only their origins see to it that they end.
//
// A walk does what a round does: it shows that no member of the range's list had left the
// term when the get began. This rank confirms that for the member on its own node, by reading
// that member's Board. If the member is the primary, it also takes the answer from there. So the
// walks of all ranges of a group of nodes share the same few links, and no clock is involved.
// A walk leaves out the members that the leader's rounds skip.
class Walker {
 public:
  Walker(const Context& context, Ranges& ranges, Replier& replier)
      : context_(context), ranges_(ranges), replier_(replier) {}

  // This rank's view has the walk's generation, or a later one.
  void visit(Walk&& walk, bool is_handed_back = false);  // By a member that this rank has asked.
  Time tick();  // Before the ranges flush, so that chains leave with walks.

 private:
  struct Straggler {
    Walk walk;
    Time until;
  };

  [[nodiscard]] Duration patience() const;
  [[nodiscard]] Time gather_until() const;
  void begin(Walk&& walk);
  void confirm_node(Walk&& walk, bool is_new);
  [[nodiscard]] uint32_t ballot_of(Member member, RangeId range) const;
  [[nodiscard]] uint32_t benched_by(Member member, Term term) const;
  // Both return false if they have passed the walk on or ended it.
  bool confirm_self(Walk& walk, bool is_primary);
  bool confirm_mate(Walk& walk, Member mate, bool is_primary);
  void move_on(Walk&& walk, const Members& list, bool is_new);
  [[nodiscard]] Rank stop_for(Rank member, const Walk& walk) const;
  void pass(Walk&& walk, Rank next);
  void end(Walk&& walk, Verdict verdict);

  const Context& context_;
  Ranges& ranges_;
  Replier& replier_;
  std::vector<Walk> gathered_;         // They enter the group here, and wait for company.
  std::vector<Straggler> stragglers_;  // They lost theirs while a member was asked.
  Duration queueing_{};  // What the last walk from here took beyond the length of its path.
  Time measured_at_;
};

}  // namespace holdfast::core
