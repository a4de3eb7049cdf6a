#include "protocol/replication/election.h"

#include "protocol/membership/view/rosters.h"

namespace holdfast::core {

Election::Election(const Services& services, const Vote& own)
    : services_(services),
      term_(own.term),
      newest_{.players = services.context.view->range(own.term.range).voters()},
      began_(services.context.now),
      ask_at_(began_) {
  on(services.context.self, own);
}

void Election::on(Member from, const Vote& vote) {
  if (has_voted(from)) return;
  voted_.push_back(from);
  committed_.push_back(vote.committed);
  if (vote.lineup && newest_.age() < vote.lineup->age()) newest_ = *vote.lineup;
}

bool Election::is_complete() const {
  const View& view = *services_.context.view;
  const RangeState& range = view.range(term_.range);
  const auto is_awaited = [&](Member who) { return view.is_up(who) && !has_voted(who); };
  return can_elect(view, term_.range, [&](Member who) { return has_voted(who); }) &&
         !(range.excuses_the_gone && std::ranges::any_of(range.voters(), is_awaited));
}

Members Election::players_by_users_word() const {
  const View& view = *services_.context.view;
  const RangeState& range = view.range(term_.range);
  // A dropped member has missed what came after a lineup that had the whole list.
  Members candidates = newest_.has_all(range.holders) ? range.holders : newest_.players;
  std::optional<size_t> best;
  for (size_t index = 0; index < voted_.size(); ++index) {
    if (contains(candidates, voted_[index]) && (!best || committed_[*best] < committed_[index])) {
      best = index;
    }
  }
  if (!best) return candidates;
  Members players{voted_[*best]};
  std::ranges::copy_if(range.voters(), std::back_inserter(players),
                       [&](Member who) { return view.is_gone(who); });
  return players;
}

void Election::ask(const Members& members) const {
  const Context& context = services_.context;
  for (const Member who : members) {
    if (!has_voted(who) && !context.view->is_dead(who)) context.send(who, AskVote{term_});
  }
}

// A notary knows nothing of ballots. Its view ends the earlier generations for it, so it has a vote
// only in a generation's first.
Time Election::tick() {
  const Context& context = services_.context;
  if (context.now < ask_at_) return ask_at_;
  const View& view = *context.view;
  const RangeState& range = view.range(term_.range);
  const auto is_up = [&](Member who) { return view.is_up(who); };
  const bool needs_all =
      asks_ > 0 || range.excuses_the_gone || may_all_be_benched(view, term_.range, [&](Member who) {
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
  return ask_at_ = context.now + doubled(kSetbackPause, asks_++, kHoldUp) + context.slack();
}

}  // namespace holdfast::core
