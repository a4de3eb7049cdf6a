// How a range's list changes: when members are suspended, when its primary asks, and in a reset.
//
// A member's copy is described by the part of the log whose writes it has. A holder has all of it,
// a filler has it from some place on, and a reserve between two places. Parts add up only where
// they leave no gap. See journal/serve-first.md.

#include <algorithm>
#include <utility>

#include "protocol/membership/view/leavers.h"
#include "protocol/membership/view/reset.h"
#include "protocol/membership/view/rosters.h"
#include "protocol/membership/view/view.h"

namespace holdfast::core {
namespace {

// The next state of a range whose lost keys are given up, without its list.
RangeState after_reset(const RangeState& range) {
  const Generation generation = std::max(range.generation.next(), {kLeastGenerationOfReset});
  return {.generation = generation,
          .born = generation,
          .reset_in = range.reset_in,
          .emptied = range.emptied};
}

void note_floor_is_met(RangeState& range) { range.thin = range.waived = false; }

void end_fill(RangeState& range) {
  range.fillers.clear();
  range.reserves.clear();
  range.given_up_before = kWholeLog;
}

}  // namespace

// Fillers do not count here. The suspended would have to become reserves, and only the primary
// knows how much of the log they have.
bool View::drop_suspended(RangeState& range) const {
  Members up = those_up(range.holders);
  if (up.size() == range.holders.size() + range.fillers.size() || !meets_floor(up)) return false;
  for (const Member who : range.holders) {
    if (range.roster.exists() && !is_up(who)) range.roster.dropped.push_back(who);
  }
  range.holders = std::move(up);
  end_fill(range);
  note_floor_is_met(range);
  return true;
}

void View::apply_promotion(const Promotion& promotion) {
  const RangeId id = promotion.range;
  if (id.value >= ranges_.size()) return;
  RangeState& range = ranges_[id.value];
  if (range.generation != promotion.generation) return;
  range.generation = range.generation.next();
  if (promotion.is_lineup) return relist_players(id, promotion.holders);

  std::vector<Filler> members;
  Members list;
  const auto add = [&](Member who, Sequence first) {
    if (!is_up(who) || contains(list, who)) return;
    // A rank that is leaving goes once no range counts on it, so none begins to without need.
    if (is_leaving(who.rank) && !range.counts_on(who) &&
        !(may_be_listed(state(who.rank)) && needs_leavers(*this, id))) {
      return;
    }
    list.push_back(who);
    members.push_back({who, first});
  };
  for (const Member who : promotion.holders) add(who, kWholeLog);
  for (const auto& [who, first] : promotion.fillers) add(who, first);

  if (promotion.thin) {
    // Below the floor a silent holder stays listed, as it may yet be the only one left.
    const bool has_all = list.size() == promotion.holders.size() + promotion.fillers.size();
    if (list.empty() || !(meets_floor(list) || (has_all && lacks_only_the_dead(id)))) return;
    if (stores_values(id)) range.thin_after = promotion.committed;
    range.thin = true;
    relist(id, std::move(members), promotion.committed);
    range.waived = range.waived && !has_log_only_members(id);
  } else if (meets_floor(list)) {
    relist(id, std::move(members), promotion.committed);
    // Members that have no room must not be sent values.
    if (range.waived || !has_log_only_members(id)) note_floor_is_met(range);
  } else {
    extend_list(id, members, promotion.committed);
  }
  renew_roster(id);
}

// The list becomes what it would be if the benched had been suspended instead.
void View::relist_players(RangeId id, const Members& players) {
  RangeState& range = ranges_[id.value];
  Members holders = range.voters();
  holders.erase(std::remove_if(holders.begin(), holders.end(),
                               [&](Member who) { return !contains(players, who); }),
                holders.end());
  if (holders.empty()) return;
  std::ranges::sort(holders, {}, [&](Member who) {
    return distance(layout_->id_of(who.rank), layout_->id_of(id));
  });
  range.holders = std::move(holders);
  range.roster = {};
  drop_suspended(range);
  renew_roster(id);
}

// Each member of the list must have every write.
void View::renew_roster(RangeId id) {
  RangeState& range = ranges_[id.value];
  range.roster = {.since = range.generation, .notaries = notaries_for(*this, id)};
  range.excuses_the_gone = false;
}

// No floor stands in the way of a list that drops nobody, and has more of the log.
void View::extend_list(RangeId id, const std::vector<Filler>& copied, Sequence committed) {
  const RangeState& range = ranges_[id.value];
  std::vector<Filler> members;
  std::ranges::copy_if(copied, std::back_inserter(members),
                       [&](const Filler& each) { return range.counts_on(each.member); });
  for (const Member who : range.list()) {
    if (std::ranges::count(members, who, &Filler::member) > 0) continue;
    members.push_back({who, range.first_of(who)});
  }
  relist(id, std::move(members), committed);
}

bool View::is_log_only(RangeId id, Sequence first) const {
  const RangeState& state = range(id);
  if (!state.thin || first <= state.thin_after) return false;
  const std::optional<Member> leader = primary(id);
  return leader && first > state.first_of(*leader);
}

bool View::has_log_only_members(RangeId id) const {
  return !range(id).fillers.empty() && is_log_only(id, range(id).fillers.back().first);
}

bool View::awaits_reserve(RangeId id) const {
  const auto is_expected = [&](const Reserve& each) {
    return !is_dead(each.member) && !is_log_only(id, each.first);
  };
  return has_log_only_members(id) && std::ranges::any_of(range(id).reserves, is_expected);
}

// After a recovery, ranges that lack only dead holders may store values on a list below the floor.
void View::waive_floor() {
  for (RangeId id; id.value < ranges_.size(); id = id.next()) {
    RangeState& range = ranges_[id.value];
    range.waived = lacks_only_the_dead(id) && !awaits_reserve(id) && (range.thin || !serves(id));
    if (!range.waived || !has_log_only_members(id)) continue;
    while (has_log_only_members(id)) range.fillers.pop_back();
    range.fillers.empty() ? end_fill(range) : prune_reserves(id);
    range.generation = range.generation.next();
  }
}

void View::relist(RangeId id, std::vector<Filler> members, Sequence committed) {
  RangeState& range = ranges_[id.value];
  for (const Member who : range.list()) {
    if (std::ranges::count(members, who, &Filler::member) > 0) continue;
    range.reserves.push_back({who, range.first_of(who), committed});
  }
  std::ranges::stable_sort(range.reserves, {}, &Reserve::first);

  // A reserve that has been sent the writes that it missed has its own older ones too.
  for (Filler& each : members) {
    each.first = range.extended(each.first, [&](Member who) { return who == each.member; });
  }
  const KademliaId target = layout_->id_of(id);
  std::ranges::sort(members, {}, [&](const Filler& each) {
    return std::pair(each.first, distance(layout_->id_of(each.member.rank), target));
  });
  range.holders.clear();
  range.fillers.clear();
  for (const Filler& each : members) {
    each.first == kWholeLog ? range.holders.push_back(each.member) : range.fillers.push_back(each);
  }
  if (range.fillers.empty()) end_fill(range);
}

// A reserve is of no more use once it is gone or is a holder, once a gap parts its writes from the
// list's, or once the whole list has them. All others stay, however many: each may be the only link
// between the older rows and the list.
void View::prune_reserves(RangeId id) {
  RangeState& range = ranges_[id.value];
  const Sequence earliest = lost_before(id);
  std::erase_if(range.reserves, [&](const Reserve& each) {
    return is_gone(each.member) || contains(range.holders, each.member) || each.first < earliest ||
           each.first >= range.fillers.back().first;
  });
}

void View::reset_lost() {
  if (codes_blocks_) ++block_resets_;
  for (RangeId id; id.value < ranges_.size(); id = id.next()) {
    RangeState& range = ranges_[id.value];
    if (!is_lost(id)) {
      range.given_up_before = lost_before(id);
      continue;
    }
    const auto place_on = [&](absl::FunctionRef<bool(Rank)> eligible) {
      Members holders;
      for (const Rank rank : placement(id, eligible)) holders.push_back(member(rank));
      return holders;
    };
    Members holders = place_on([&](Rank rank) { return takes_roles(rank); });
    if (!meets_floor(holders)) {
      holders = place_on([&](Rank rank) { return !is_dead(member(rank)) && !is_leaving(rank); });
    }
    if (!meets_floor(holders)) continue;
    range = after_reset(range);
    range.reset_in = epoch_;
    range.emptied = range.generation;
    range.holders = std::move(holders);
    renew_roster(id);
  }
}

// The keys that survive are from now on all that the range has, so whoever has those has it all.
// This waits for a list without the members that are gone, whose copies would differ.
void View::reset_if_given_up(RangeId id) {
  RangeState& range = ranges_[id.value];
  if (range.given_up_before == kWholeLog || !serves(id)) return;
  if (lost_before(id) != range.given_up_before) {
    range.given_up_before = kWholeLog;  // The loss is no longer the one that the user accepted.
    return;
  }
  const Sequence first = range.fillers.front().first;
  if (first != range.given_up_before) return;  // A reserve has yet to bring its rows.
  RangeState next = after_reset(range);
  next.kept_from = first;
  next.thin = range.thin;
  next.waived = range.waived;
  next.thin_after = range.thin_after;
  for (const Filler& each : range.fillers) {
    each.first == first ? next.holders.push_back(each.member) : next.fillers.push_back(each);
  }
  next.reserves = std::move(range.reserves);
  for (Reserve& each : next.reserves) {
    if (each.first == first) each.first = kWholeLog;
  }
  if (next.fillers.empty()) end_fill(next);
  range = std::move(next);
}

}  // namespace holdfast::core
