#include "replication/election.h"

#include <fmt/format.h>

#include "membership/view/rosters.h"

namespace holdfast::core {

Election::Election(const Services& services, Term term)
    : services_(services),
      term_(term),
      newest_{.players = services.context.view->range(term.range).voters()},
      began_(services.context.now),
      ask_at_(began_) {
  on(services.context.self, {term, services.lineups.find(term.range)});
}

void Election::on(Member from, const Vote& vote) {
  if (has_voted(from)) return;
  voted_.push_back(from);
  if (vote.lineup && newest_.age() < vote.lineup->age()) newest_ = *vote.lineup;
}

bool Election::is_complete() const {
  return can_elect(*services_.context.view, term_.range,
                   [&](Member who) { return has_voted(who); });
}

void Election::ask(const Members& members) const {
  const Context& context = services_.context;
  for (const Member who : members) {
    if (!has_voted(who) && !context.view->is_dead(who)) context.send(who, AskVote{term_});
  }
}

void Election::plead_if_undecidable() {
  const Context& context = services_.context;
  if (!is_undecidable(*context.view, term_.range) || std::exchange(has_pleaded_, true)) return;
  context.count("range_undecidable");
  context.host.log(fmt::format(
      "range {} is unavailable: so many ranks are gone that nobody knows whether its remaining "
      "copies have the latest writes; run `holdfast recover --accept-old-values` to use them",
      term_.range.value));
}

// A notary knows nothing of ballots. Its view ends the earlier generations for it, so it has a vote
// only in a generation's first.
Time Election::tick() {
  const Context& context = services_.context;
  if (context.now < ask_at_) return ask_at_;
  const View& view = *context.view;
  const RangeState& range = view.range(term_.range);
  const auto is_up = [&](Member who) { return view.is_up(who); };
  const bool needs_all = asks_ > 0 || may_all_be_benched(view, term_.range, [&](Member who) {
                           return is_up(who) && range.lists(who);
                         });
  ask(needs_all ? range.voters() : range.holders);
  if (needs_all && term_.ballot == 0) ask(range.roster.notaries);
  for (const Member who : range.holders) {
    if (has_voted(who) || !is_up(who)) continue;
    services_.membership.on_stalled_by(who, began_);
    if (context.now < began_ + kHoldUp + context.slack()) continue;
    services_.membership.complain(who);
    services_.membership.doubt_path(who, /*is_block=*/false);
  }
  plead_if_undecidable();
  return ask_at_ = context.now + doubled(kSetbackPause, asks_++, kHoldUp) + context.slack();
}

}  // namespace holdfast::core
