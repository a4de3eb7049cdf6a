#include "protocol/membership/view/rosters.h"

#include <algorithm>
#include <utility>

#include "protocol/flow/timing.h"
#include "protocol/kademlia/node_groups.h"
#include "protocol/kademlia/odds.h"

namespace holdfast::core {
namespace {

constexpr uint32_t kMostGroupsSearched = 16;
// Most changes are followed by others, and by a promotion that renews the roster anyway.
constexpr Duration kShortWaitForRoster = seconds(2);

// No recovery lowers it, so every quorum of a later list is one of the roster.
Floor floor_of_quorum(const View& view) { return full_floor(view.layout().at_launch()); }

// A member that has been replaced may have run anywhere.
bool may_span_two_domains(const View& view, const Members& members) {
  const auto domain_of = [&](Member who) { return view.layout().domain_of(who.rank); };
  return std::ranges::any_of(members, [&](Member who) {
    return !view.is_current(who) || domain_of(who) != domain_of(members.front());
  });
}

bool may_be_quorum(const View& view, const Members& members) {
  return members.size() >= kHoldersToServe &&
         (floor_of_quorum(view).domains == 1 || may_span_two_domains(view, members));
}

size_t count_notaries(const View& view, RangeId id, MemberTest counts) {
  return static_cast<size_t>(std::ranges::count_if(view.range(id).roster.notaries, counts));
}

// The ranges of a group have the same notaries, so a rank needs links to only five.
Members find_notaries(const View& view, RangeId id, size_t most_in_domain) {
  const RangeState& range = view.range(id);
  const Layout& layout = view.layout();
  const NodeGroups& groups = layout.node_groups();
  const NodeGroups::Position own = groups.position_of(Rank{id.value});
  Members chosen;
  const auto suits = [&](Rank rank) {
    const auto is_mate = [&](Member who) {
      return layout.node_of(who.rank) == layout.node_of(rank);
    };
    const auto in_domain = static_cast<size_t>(std::ranges::count_if(
        chosen, [&](Member who) { return layout.domain_of(who.rank) == layout.domain_of(rank); }));
    return view.takes_roles(rank) && std::ranges::none_of(range.holders, is_mate) &&
           std::ranges::none_of(chosen, is_mate) && in_domain < most_in_domain;
  };
  for (uint32_t step = 1; step <= std::min(groups.count(), kMostGroupsSearched); ++step) {
    const uint32_t group = (own.group + step) % groups.count();
    for (uint32_t seat = 0; seat < groups.seats_in(group); ++seat) {
      const Rank rank = groups.rank_at({group, seat, own.plane});
      if (suits(rank)) chosen.push_back(view.member(rank));
      if (chosen.size() == kNotaries) return chosen;
    }
  }
  return {};
}

}  // namespace

// No domain has so many that its loss leaves too few to read, nor if possible too few to write.
Members notaries_for(const View& view, RangeId id) {
  const RangeState& range = view.range(id);
  if (range.holders.size() <= kHoldersToServe || !range.fillers.empty() || range.thin ||
      !view.serves(id) || !is_quorum(view, id, range.holders)) {
    return {};
  }
  if (floor_of_quorum(view).domains == 1) return find_notaries(view, id, kNotaries);
  if (view.layout().domain_count() >= kNotaries) {
    Members apart = find_notaries(view, id, kNotaries - kNotariesToWrite);
    if (!apart.empty()) return apart;
  }
  return find_notaries(view, id, kNotaries - kNotariesToRead);
}

bool is_quorum(const View& view, RangeId id, const Members& members) {
  const Floor floor = floor_of_quorum(view);
  return members.size() + kMostBenched >= view.range(id).holders.size() &&
         members.size() >= kHoldersToServe && lower_of(view.span_of(members), floor) == floor;
}

bool can_bench(const View& view, RangeId id) {
  return view.has_ballots(id) && view.range(id).holders.size() > kHoldersToServe &&
         count_notaries(view, id, [&](Member who) { return view.is_up(who); }) >= kNotariesToWrite;
}

bool can_go_round(const View& view, Member who) {
  const auto can_spare = [&](RangeId id) {
    Members others;
    std::ranges::remove_copy(view.range(id).holders, std::back_inserter(others), who);
    return can_bench(view, id) && is_quorum(view, id, others);
  };
  const std::vector<RangeId> ranges = view.ranges_of(who);
  return !ranges.empty() && std::ranges::all_of(ranges, can_spare);
}

bool may_all_be_benched(const View& view, RangeId id, MemberTest present) {
  const RangeState& range = view.range(id);
  // No lineup leaves out so many of its list, which had at least these holders.
  if (!range.roster.exists() ||
      std::cmp_greater(std::ranges::count_if(range.holders, present), kMostBenched)) {
    return false;
  }
  Members absent;
  for (const Member who : range.voters()) {
    if (!present(who) && !(range.excuses_the_gone && view.is_gone(who))) absent.push_back(who);
  }
  return may_be_quorum(view, absent);
}

bool can_elect(const View& view, RangeId id, MemberTest present) {
  return !may_all_be_benched(view, id, present) ||
         count_notaries(view, id, present) >= kNotariesToRead;
}

bool is_undecidable(const View& view, RangeId id) {
  return !can_elect(view, id, [&](Member who) { return !view.is_gone(who); }) && !view.is_lost(id);
}

bool seems_undecidable(const View& view, RangeId id) {
  return !can_elect(view, id, [&](Member who) { return !view.is_dead(who); }) &&
         !view.has_only_dead_holders(id);
}

bool needs_the_dead(const View& view, RangeId id) {
  return view.has_only_dead_holders(id) || seems_undecidable(view, id);
}

bool needs_notary(const View& view, RangeId id, Member notary, MemberTest stays) {
  return contains(view.range(id).roster.notaries, notary) &&
         !can_elect(view, id, [&](Member who) { return who != notary && stays(who); }) &&
         !view.has_only_dead_holders(id) && !is_undecidable(view, id);
}

std::optional<Duration> wait_for_new_roster(const View& view, RangeId id) {
  const RangeState& range = view.range(id);
  const RangeRoster& roster = range.roster;
  if (view.is_sealed() || view.closing()) return std::nullopt;
  const auto has_successor = [&] { return !notaries_for(view, id).empty(); };
  if (!roster.exists()) return has_successor() ? std::optional(kShortWaitForRoster) : std::nullopt;

  // Restarts, leavers and recoveries wait for the roster's end.
  const auto is_up = [&](Member who) { return view.is_up(who); };
  const auto leaves = [&](Member who) { return view.is_leaving(who.rank) && !view.is_dead(who); };
  if (!view.serves(id) || may_all_be_benched(view, id, is_up) ||
      (!roster.dropped.empty() && std::ranges::any_of(range.voters(), leaves))) {
    return Duration{};
  }
  const size_t staying = count_notaries(
      view, id, [&](Member who) { return view.is_up(who) && !view.is_leaving(who.rank); });
  const size_t living = count_notaries(view, id, [&](Member who) { return !view.is_dead(who); });
  if (!view.has_ballots(id) || living < kNotariesToWrite ||
      std::ranges::any_of(roster.dropped, is_up)) {
    return kShortWaitForRoster;
  }
  const bool can_improve = !roster.dropped.empty() || staying < kNotariesToWrite ||
                           (staying < kNotaries && has_successor());
  return can_improve ? std::optional(kExpectedBack) : std::nullopt;
}

}  // namespace holdfast::core
