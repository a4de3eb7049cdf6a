#include "protocol/replication/lineups.h"

#include "protocol/membership/view/rosters.h"

namespace holdfast::core {

// The inherited lineup is issued again, as a Paxos leader proposes the value that it has found.
Lineups::Lineups(const Services& services, Term term, const std::optional<Lineup>& inherited)
    : services_(services),
      term_(term),
      newest_{term.generation, term.ballot, 0, inherited ? inherited->players : list()},
      needed_(newest_.players) {
  if (!inherited) return;
  first_round_ = 1;
  is_in_force_ = has_any_in_force_ = false;
  has_notes_out_ = !newest_.has_all(list());
  services_.lineups.note(term_.range, newest_);
}

bool Lineups::allows(const Members& players) const {
  const auto is_listed = [&](Member who) { return state().lists(who); };
  return std::ranges::all_of(players, is_listed) &&
         (players.size() == list().size() ||
          is_quorum(*services_.context.view, term_.range, players));
}

void Lineups::issue(Members players, uint64_t first_round) {
  for (const Member who : players) {
    if (!contains(needed_, who)) needed_.push_back(who);
  }
  newest_.players = std::move(players);
  ++newest_.serial;
  services_.lineups.note(term_.range, newest_);
  first_round_ = first_round;
  is_in_force_ = false;
  noted_by_.clear();
  notes_sent_ = 0;
  // No election depends on the notaries' hearing of a whole lineup. But a lone survivor that has
  // missed it would be passed over for nothing.
  const bool leaves_out = !newest_.has_all(list());
  note_at_ = std::exchange(has_notes_out_, leaves_out) || leaves_out ? Time::min() : kNever;
}

void Lineups::on(Member from, const Noted& noted) {
  if (noted.serial == newest_.serial && contains(state().roster.notaries, from) &&
      !contains(noted_by_, from)) {
    noted_by_.push_back(from);
  }
}

bool Lineups::awaits_notaries() const {
  return !newest_.has_all(list()) && noted_by_.size() < kNotariesToWrite;
}

void Lineups::on_confirmed() {
  if (!allows(newest_.players) || awaits_notaries()) return;
  is_in_force_ = has_any_in_force_ = true;
  needed_ = newest_.players;
}

Time Lineups::tick() {
  const Context& context = services_.context;
  if (note_at_ == kNever || (notes_sent_ > 0 && !awaits_notaries())) return note_at_ = kNever;
  if (context.now < note_at_) return note_at_;
  for (const Member notary : state().roster.notaries) {
    if (context.view->is_up(notary) && !contains(noted_by_, notary)) {
      context.send(notary, LineupNote{term_, newest_});
    }
  }
  note_at_ = context.now + doubled(kSetbackPause, notes_sent_++, kResendBackstop) + context.slack();
  return awaits_notaries() ? note_at_ : kNever;
}

}  // namespace holdfast::core
