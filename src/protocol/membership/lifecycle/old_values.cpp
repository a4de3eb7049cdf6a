#include "protocol/membership/lifecycle/old_values.h"

#include <algorithm>
#include <set>

#include "protocol/membership/view/seating.h"

namespace holdfast::core {
namespace {

bool is_declared(Rank rank, const Recovery& recovery) {
  return std::ranges::binary_search(recovery.dead, rank);
}

// By rank: whether it has left, so that no later list can have taken it on (see may_be_listed).
std::vector<bool> out_for_good(const Recovery& recovery, const View& view) {
  std::vector<bool> out(view.layout().size());
  for (const Rank rank : view.suspended()) {
    out[rank.value] = view.is_dead(view.member(rank)) && !view.state(rank).counts_for_floor();
  }
  for (RangeId id; id.value < out.size(); id = id.next()) {
    for (const Member who : view.range(id).list()) out[who.rank.value] = false;
    for (const Reserve& each : view.range(id).reserves) out[each.member.rank.value] = false;
  }
  for (const Restart& restart : recovery.restarts) {
    if (is_unseen(restart, view)) out[restart.member.rank.value] = false;
  }
  return out;
}

// Whether the dead could have made a list that spans enough nodes or domains. It takes `needed` of
// them, or all that are left once other ranks have gone. A survivor that this view does not show
// leaving has not gone: it would have had to see a view that does. If `leavers_wait`, no view has
// let the last of those that survive go, unless the dead span enough without it.
template <class PlaceOf>
bool dead_span_enough(const Recovery& recovery, const View& view, bool leavers_wait,
                      uint32_t needed, PlaceOf place_of) {
  std::set<uint32_t> dead;
  std::set<uint32_t> staying;
  const std::vector<bool> is_out = out_for_good(recovery, view);
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    if (is_out[rank.value]) continue;
    if (is_declared(rank, recovery)) {
      dead.insert(place_of(rank).value);
    } else if (!view.is_leaving(rank) || (leavers_wait && view.state(rank).counts_for_floor())) {
      staying.insert(place_of(rank).value);
    }
  }
  return dead.size() >= needed || std::ranges::includes(dead, staying);
}

Lowering lowering_after(const View& view) { return {view.epoch().era.count, view.epoch().value}; }

// Whether the floor may have been lowered for a survivor that never heard of it. A note of this
// very view concerns only the ranks that it calls dead, so a recovery that failed can be repeated.
bool may_have_missed(const Lowering& lowering, const Recovery& recovery, const View& view) {
  if (lowering != lowering_after(view)) return lowering > lowering_after(view);
  return std::ranges::any_of(view.suspended(), [&](Rank rank) {
    return view.is_dead(view.member(rank)) && !is_declared(rank, recovery);
  });
}

}  // namespace

std::optional<Lowering> lowering_by(const Change& change, const View& view,
                                    absl::FunctionRef<bool(Member)> has_exited) {
  if (change.recoveries.empty()) return std::nullopt;
  const Layout& layout = view.layout();
  std::set<NodeId> nodes;
  std::set<DomainId> domains;
  std::vector<Member> left_out;
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    const Member who = view.member(rank);
    if (is_declared(rank, change.recoveries.front())) continue;
    const bool survives = !view.is_dead(who) || std::ranges::count(change.resumed, who) > 0;
    if (survives && view.state(rank).counts_for_floor()) {
      nodes.insert(layout.node_of(rank));
      domains.insert(layout.domain_of(rank));
    } else if (!view.is_gone(who)) {
      left_out.push_back(who);
    }
  }
  const bool is_needed = std::ranges::any_of(left_out, [&](Member who) {
    const bool would_keep_floor_higher =
        (nodes.size() < view.floor().nodes && !nodes.contains(layout.node_of(who.rank))) ||
        (domains.size() < view.floor().domains && !domains.contains(layout.domain_of(who.rank)));
    return would_keep_floor_higher && !has_exited(who);
  });
  return is_needed ? std::optional(lowering_after(view)) : std::nullopt;
}

bool needs_force(Member old, const View& view) {
  return view.council().size() == 2 && view.is_seated(old);
}

bool is_unseen(const Restart& restart, const View& view) {
  const auto [rank, incarnation] = restart.member;
  return rank.value < view.layout().size() && view.is_of_this_era(incarnation) &&
         incarnation > view.state(rank).incarnation;
}

bool dead_could_have_decided(const Recovery& recovery, const View& view) {
  const size_t seats = std::ranges::count_if(
      view.council(), [&](Member seat) { return is_declared(seat.rank, recovery); });
  return seats >= majority_of(view.council().size());
}

std::vector<Member> surviving_leavers(const Recovery& recovery, const View& view) {
  std::vector<Member> leavers;
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    if (view.is_leaving(rank) && view.state(rank).counts_for_floor() &&
        !is_declared(rank, recovery)) {
      leavers.push_back(view.member(rank));
    }
  }
  return leavers;
}

bool dead_could_have_written(const Recovery& recovery, const View& view,
                             const std::set<Member>& willing) {
  if (!dead_could_have_decided(recovery, view)) return false;
  const Layout& layout = view.layout();
  // A restart that the survivors never saw may have given the dead the node that they lacked.
  const auto adds_a_node = [&](const Restart& restart) {
    return is_unseen(restart, view) &&
           (restart.moved || !is_declared(restart.member.rank, recovery));
  };
  if (recovery.notes_are_missing || std::ranges::any_of(recovery.restarts, adds_a_node))
    return true;
  // A thin list takes erases, however few it spans.
  const auto may_be_granted = [&](const Thinning& each) {
    return each.range.value < layout.size() && each.generation >= view.range(each.range).generation;
  };
  if (std::ranges::any_of(recovery.thinnings, may_be_granted)) return true;
  const auto is_missed = [&](const Lowering& each) {
    return may_have_missed(each, recovery, view);
  };
  if (std::ranges::any_of(recovery.lowerings, is_missed)) return true;
  const bool leavers_wait = std::ranges::all_of(surviving_leavers(recovery, view), [&](Member who) {
    return willing.contains(who) && !view.state(who.rank).drained;
  });
  return dead_span_enough(recovery, view, leavers_wait, view.floor().nodes,
                          [&](Rank rank) { return layout.node_of(rank); }) &&
         dead_span_enough(recovery, view, leavers_wait, view.floor().domains,
                          [&](Rank rank) { return layout.domain_of(rank); });
}

}  // namespace holdfast::core
