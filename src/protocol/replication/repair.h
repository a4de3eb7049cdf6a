#pragma once

#include <absl/container/btree_map.h>

#include <list>

#include "protocol/replication/copy.h"

namespace holdfast::core {

// Ranks that a range treats specially, each until a set time.
using RanksUntil = absl::btree_map<Rank, Time>;

// Brings a range's list to what the placement rule wants: starts the copies, and then asks the
// council for the new list. Only the generation's primary does this, so each copy is made once.
//
// A range that is below the floor takes two steps. New members first join its log without the rows,
// and are listed as fillers, so that it serves again. The next generation sends them the rows.
//
// Where no copy can reach the floor, reserves that are back are listed all the same. If room is
// what lacks, the list is made thin.
class Repair {
 public:
  // `awaited` names the holders that fell silent, and how long their places are kept.
  Repair(const Services& services, const Replica& replica, Pipeline& pipeline, Term term,
         const RanksUntil& awaited);

  void on_view() { plan_at_ = services_.context.now; }
  void on(Member from, CopyAsk&& ask);
  void on_commit(const Entry& entry) {
    for (Copy& copy : copies_) copy.on_commit(entry);
  }
  void on_value_refused(Member from);  // It had no memory for a value of the tail.
  void on_link_lost(Member peer);
  Time tick();

  [[nodiscard]] size_t learners() const { return copies_.size(); }
  // Whether the list is short, and stays so until a rank that has refused a copy has more room.
  [[nodiscard]] bool lacks_room() const;
  // Whether the next list spans the floor, or is about to be chosen.
  [[nodiscard]] bool may_reach_floor() const;

 private:
  // A list to ask for, and the copies that it needs first.
  struct Step {
    Members list;  // Empty while the list is as it should be.
    Members learners;
    Sequence first = kWholeLog;  // Of their copies.
    bool is_thin = false;
  };

  void plan();
  [[nodiscard]] const RangeState& state() const {
    return services_.context.view->range(term_.range);
  }
  [[nodiscard]] Sequence own_first() const { return services_.own_first(term_.range); }
  // Whether calls wait for a new list: a member is down, or a restart can bring it to the floor.
  [[nodiscard]] bool awaits_members() const;
  // These two have the range planned again when their answer changes.
  bool is_in_force(const RanksUntil& ranks, Rank rank);
  bool can_take_copy(Rank rank, bool skips_slow);
  [[nodiscard]] bool fell_silent_near_an_exit(Rank rank) const;
  [[nodiscard]] Members wanted_ranks(bool skips_slow, bool lacks_spare);
  [[nodiscard]] Members choose_list(bool skips_slow);
  [[nodiscard]] Members quickest_list(const Members& up, const Members& wanted, bool skips_slow);
  [[nodiscard]] Step choose_step();
  [[nodiscard]] Step step_to(Members list, bool skips_slow);
  [[nodiscard]] Step step_to_recall(bool skips_slow);
  [[nodiscard]] std::optional<Sequence> first_of_leaving_log() const;
  [[nodiscard]] Step step_to_thin();
  [[nodiscard]] Members with_log_only_members(const Members& list);
  [[nodiscard]] bool may_run(Member who) const;
  void plead_for_room();
  void plan_new_roster();
  void start_copies();
  [[nodiscard]] Time doubt_ends() const;  // Until then no urgent copy begins.
  Time review_pause();
  [[nodiscard]] Time turn_at();
  [[nodiscard]] bool put_on_record();
  bool leaver_awaits_slow_ranks();
  void avoid_if_on_detour(Member learner);
  Time drop_if_slow(const Copy& copy);  // Returns when to look again.
  void note_full(const Copy& copy);
  void stop(Member learner);
  void promote_if_ready();

  const Services& services_;
  const Replica& replica_;
  Pipeline& pipeline_;
  Term term_;
  const RanksUntil& awaited_;
  RanksUntil full_;
  RanksUntil slow_;
  RanksUntil starved_;                     // They lack the memory even for the log's tail.
  absl::btree_map<Rank, uint32_t> tries_;  // That ended as the learner held up calls.
  std::list<Copy> copies_;
  uint32_t copies_begun_ = 0;
  Step next_;
  Time urgent_seen_at_ = kNever;
  Time begin_at_ = kNever;
  Time renew_roster_at_ = kNever;
  bool is_one_of_many_ = false;  // Or was, so that the last of them do not all begin at once.
  // Once the council is asked, it may list the learners at any time. So they stay followers until
  // the generation rises, whatever happens to them.
  bool asked_ = false;
  bool no_room_logged_ = false;
  Time began_;
  Time plan_at_;
};

}  // namespace holdfast::core
