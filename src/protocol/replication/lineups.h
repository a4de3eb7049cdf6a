#pragma once

#include <optional>

#include "protocol/replication/services.h"

namespace holdfast::core {

// The lineups of one leader, which decide whom its rounds may skip. This class has the rules that
// keep answers right, and Bench decides when to use them. tests/models/lineup_model checks them.
//
// A lineup is true when it is issued, and the leader keeps it true: it skips none of its players
// until a later one is in force. A lineup is in force once all its players have it, and enough
// notaries if it leaves out a member of the list. So whoever hears from every quorum, or from two
// notaries, learns of the one in force or a later one, and any player of that may lead.
class Lineups {
 public:
  // Nothing is `inherited` if no term came before this one in the roster, or there is no roster.
  Lineups(const Services& services, Term term, const std::optional<Lineup>& inherited);

  [[nodiscard]] const Lineup& newest() const { return newest_; }
  // The first round that carries it. 0 if the roster itself says as much.
  [[nodiscard]] uint64_t first_round() const { return first_round_; }
  [[nodiscard]] bool is_in_force() const { return is_in_force_; }
  // Until one of this term is, a player that the view has dropped may pass for up to date. So
  // nothing may be committed, and no copy may change that member's rows.
  [[nodiscard]] bool has_any_in_force() const { return has_any_in_force_; }
  [[nodiscard]] bool may_skip(Member who) const {
    return has_any_in_force_ && !contains(needed_, who);
  }
  // Whether each member of the list has every write, and no election could find otherwise.
  [[nodiscard]] bool is_whole() const { return is_in_force_ && newest_.has_all(list()); }

  [[nodiscard]] bool allows(const Members& players) const;
  // Each of `players`, which it allows, has every write that may have been acknowledged.
  void issue(Members players, uint64_t first_round);
  void on(Member from, const Noted& noted);
  // The players have all confirmed the lineup's first round.
  void on_confirmed();
  Time tick();

 private:
  [[nodiscard]] const RangeState& state() const {
    return services_.context.view->range(term_.range);
  }
  [[nodiscard]] Members list() const { return state().list(); }
  [[nodiscard]] bool awaits_notaries() const;

  const Services& services_;
  Term term_;
  Lineup newest_;
  uint64_t first_round_ = 0;
  bool is_in_force_ = true;
  bool has_any_in_force_ = true;
  Members needed_;  // The players of the lineup in force, and of all later ones.
  Members noted_by_;
  Time note_at_ = kNever;
  uint32_t notes_sent_ = 0;
  bool has_notes_out_ = false;  // Notaries may have a lineup that leaves a member out.
};

}  // namespace holdfast::core
