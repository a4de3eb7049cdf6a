#include "protocol/membership/view/safety.h"

#include <algorithm>
#include <map>
#include <set>

#include "protocol/membership/view/rosters.h"
#include "protocol/membership/view/seating.h"

namespace holdfast::core {

Safety::Safety(const View& view, std::vector<bool> answered, BlockStats blocks,
               std::optional<size_t> ranges_asked)
    : view_(view),
      answered_(std::move(answered)),
      blocks_(std::move(blocks)),
      are_blocks_counted_(!view.codes_blocks() || has_all_counts(ranges_asked)) {}

bool Safety::answers(Member who) const {
  return view_.is_up(who) && (answered_.empty() || answered_[who.rank.value]);
}

bool Safety::is_beyond_repair(RangeId range) const {
  return view_.is_lost(range) || is_undecidable(view_, range);
}

bool Safety::has_all_counts(std::optional<size_t> ranges_asked) const {
  size_t ranges = 0;
  for (RangeId range; range.value < view_.layout().size(); range = range.next()) {
    if (blocks_.counted_ranges > 0 && blocks_.counted_in < view_.state({range.value}).since) {
      return false;
    }
    if (is_beyond_repair(range)) continue;
    ++ranges;
    const std::optional<Member> primary = view_.primary(range);
    if (!ranges_asked && !(primary && answers(*primary))) return false;
  }
  return blocks_.counted_ranges == ranges_asked.value_or(ranges);
}

// A job with no majority cannot update its view, so that may have the dead up.
Safety::Copies Safety::copies_of(RangeId range) const {
  const Layout& layout = view_.layout();
  const RangeState& state = view_.range(range);
  std::set<NodeId> nodes;
  std::set<DomainId> domains;
  for (const Member holder : state.holders) {
    if (!answers(holder)) continue;
    nodes.insert(layout.node_of(holder.rank));
    domains.insert(layout.domain_of(holder.rank));
  }
  // A filler is no copy of the older keys, but every call waits for it.
  const bool all_answer =
      std::ranges::all_of(state.list(), [&](Member who) { return answers(who); });
  return {.domains = domains.size(),
          .serves = view_.serves_all(range) && !view_.restoring() && all_answer &&
                    can_elect(view_, range, [&](Member who) { return answers(who); }),
          .is_short = nodes.size() < layout.copies(),
          // `recover` and moves lower the floor, but not what was promised at launch.
          .is_in_one_domain = domains.size() == 1 && full_floor(layout.at_launch()).domains > 1,
          .nodes = {nodes.begin(), nodes.end()}};
}

bool Safety::is_council_short() const {
  const auto outlasts = [](size_t up, size_t seats, size_t crashes) {
    return up >= majority_of(seats) + crashes;
  };
  const Layout& layout = view_.layout();
  const auto outlasts_domain = [&](const std::vector<Rank>& up, size_t seats) {
    const auto domain_of = [&](Rank rank) { return layout.domain_of(rank); };
    return std::ranges::all_of(up, [&](Rank rank) {
      return outlasts(up.size(), seats, std::ranges::count(up, domain_of(rank), domain_of));
    });
  };
  const size_t seats = view_.council().size();
  std::vector<Rank> up;
  for (const Member seat : view_.council()) {
    if (answers(seat)) up.push_back(seat.rank);
  }
  // A council whose seats all answer is as well spread as its upkeep could make it.
  const bool fears_domain = up.size() < seats && !outlasts_domain(up, seats);
  if (outlasts(up.size(), seats, 2) && !fears_domain) return false;
  const std::vector<Rank> best = seat_council(layout, {}, [&](Rank rank) {
    return view_.takes_roles(rank) && answers(view_.member(rank));
  });
  if (fears_domain && !best.empty() && outlasts_domain(best, best.size())) return true;
  return !outlasts(up.size(), seats, 2) &&
         outlasts(best.size(), best.size(), outlasts(up.size(), seats, 1) ? 2 : 1);
}

Safety::State Safety::state() const {
  for (RangeId range; range.value < view_.layout().size(); range = range.next()) {
    if (view_.is_below_floor(range)) return std::max(state_of_reads(), State::kUnavailable);
  }
  return state_of_reads();
}

Safety::State Safety::state_of_reads() const {
  State worst = State::kSafe;
  const auto note = [&](bool applies, State state) {
    if (applies) worst = std::max(worst, state);
  };
  note(blocks_.thin + blocks_.unsafe + blocks_.uncounted > 0 || !are_blocks_counted_,
       State::kDegraded);
  note(is_council_short(), State::kDegraded);
  note(blocks_.out_of_reach > 0, State::kUnavailable);
  note(blocks_.lost > 0, State::kLost);
  for (RangeId range; range.value < view_.layout().size(); range = range.next()) {
    const Copies copies = copies_of(range);
    note(copies.is_short || copies.is_in_one_domain || view_.is_filling(range), State::kDegraded);
    note(!copies.serves, State::kUnavailable);
    note(view_.has_lost_keys(range), State::kLost);
  }
  return worst;
}

bool Safety::may_run(Member who, std::span<const Rank> dead) const {
  return !view_.is_gone(who) && !std::ranges::binary_search(dead, who.rank);
}

size_t Safety::ranges_lost(std::span<const Rank> dead) const {
  const auto runs = [&](Member who) { return may_run(who, dead); };
  size_t count = 0;
  for (RangeId range; range.value < view_.layout().size(); range = range.next()) {
    const bool has_rows = view_.range(range).first_among(runs) == kWholeLog;
    count += has_rows && can_elect(view_, range, runs) ? 0 : 1;
  }
  return count;
}

bool Safety::is_any_lost(std::span<const Rank> dead) const {
  const bool may_any_return = std::ranges::any_of(
      view_.suspended(), [&](Rank rank) { return may_run(view_.member(rank), dead); });
  return ranges_lost(dead) > 0 || blocks_.lost > 0 ||
         (are_blocks_counted_ && blocks_.out_of_reach > 0 && !may_any_return);
}

bool Safety::is_all_lost(std::span<const Rank> dead) const {
  return ranges_lost(dead) == view_.layout().size();
}

int64_t Safety::spare_fragments_without(std::span<const Member> going) const {
  if (!are_blocks_counted_ || blocks_.out_of_reach > 0) return -1;
  // Nobody counts the blocks of such a range, but the user may yet accept them.
  for (RangeId range; view_.codes_blocks() && range.value < view_.layout().size();
       range = range.next()) {
    if (is_undecidable(view_, range)) return -1;
  }
  // A block has at most one fragment on a rank, and all in one crew. Primaries count those of a
  // rank that the view has up, even if it does not answer.
  std::map<Rank, int64_t> by_crew;
  int64_t most = 0;
  for (Rank rank; rank.value < view_.layout().size(); rank = rank.next()) {
    const Member who = view_.member(rank);
    if (!view_.is_up(who) || (answers(who) && std::ranges::count(going, who) == 0)) continue;
    most = std::max(most, ++by_crew[view_.layout().crew_of({rank.value}).front()]);
  }
  return int64_t{blocks_.fewest_spare} - most;
}

bool Safety::can_lose(std::span<const Member> going) const {
  const auto stays = [&](Member who) {
    return answers(who) && std::ranges::count(going, who) == 0;
  };
  for (RangeId range; range.value < view_.layout().size(); range = range.next()) {
    if (view_.range(range).first_among(stays) > view_.lost_before(range)) return false;
    if (view_.is_lost(range) || !may_all_be_benched(view_, range, stays)) continue;
    // Any voter that is left may be the one with every write.
    const auto is_safe = [&](Member who) { return stays(who) || view_.is_gone(who); };
    if (!is_undecidable(view_, range) || !std::ranges::all_of(view_.range(range).voters(), is_safe))
      return false;
  }
  return spare_fragments_without(going) >= 0;
}

bool Safety::has_all_copies(RangeId range) const {
  const Placement due = view_.placement(range, [&](Rank rank) { return view_.takes_roles(rank); });
  std::set<DomainId> due_in;
  for (const Rank rank : due) due_in.insert(view_.layout().domain_of(rank));
  std::set<DomainId> held_in;
  const Members list = view_.range(range).list();
  for (const Member who : list) held_in.insert(view_.layout().domain_of(who.rank));
  return list.size() >= due.size() && held_in.size() >= due_in.size();
}

bool Safety::is_repaired(size_t without_room) const {
  size_t short_of_copies = 0;
  for (RangeId range; range.value < view_.layout().size(); range = range.next()) {
    if (is_beyond_repair(range)) continue;
    if (!view_.serves(range) || view_.is_filling(range)) return false;
    if (!has_all_copies(range) && ++short_of_copies > without_room) return false;
  }
  return are_blocks_counted_ && blocks_.unsafe == 0;
}

bool Safety::has_copy_to_spare_without(std::span<const Member> going) const {
  const auto goes = [&](Member who) { return std::ranges::count(going, who) > 0; };
  const auto stays = [&](Member who) { return answers(who) && !goes(who); };
  for (RangeId range; range.value < view_.layout().size(); range = range.next()) {
    const Members& holders = view_.range(range).holders;
    const auto may_be_last_player = [&](Member holder) {
      return may_all_be_benched(view_, range,
                                [&](Member who) { return who != holder && stays(who); });
    };
    if (std::ranges::any_of(holders, goes) && (std::ranges::count_if(holders, stays) < 2 ||
                                               std::ranges::any_of(holders, may_be_last_player))) {
      return false;
    }
  }
  return true;
}

}  // namespace holdfast::core
