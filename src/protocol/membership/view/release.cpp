#include "protocol/membership/view/release.h"

#include <algorithm>
#include <set>

#include "protocol/membership/view/rosters.h"

namespace holdfast::core {
namespace {

// `stays` is false for those that are still in `going`.
void keep_what_elections_need(const View& view, RangeId id, absl::FunctionRef<bool(Member)> stays,
                              std::set<Member>& going) {
  const RangeState& range = view.range(id);
  for (const Member voter : range.voters()) {
    if (may_all_be_benched(view, id, stays)) going.erase(voter);
  }
  const auto is_up = [&](Member who) { return view.is_up(who); };
  if (!view.primary(id) || !can_elect(view, id, is_up)) return;
  for (const Member notary : range.roster.notaries) {
    if (!can_elect(view, id, stays)) going.erase(notary);
  }
}

}  // namespace

std::vector<Member> releasable(const View& view, std::span<const Leave> leaves) {
  if (view.is_sealed()) return {};  // The last snapshot needs every range to serve.
  std::set<Member> going;
  for (const auto& [who, step] : leaves) {
    if (step == Departure::kReleased && view.is_current(who) && !view.is_seated(who) &&
        view.state(who.rank).departure == Departure::kConfirmed) {
      going.insert(who);
    }
  }
  const auto stays = [&](Member who) {
    return view.is_up(who) && view.state(who.rank).departure != Departure::kReleased &&
           !going.contains(who);
  };
  for (RangeId id; id.value < view.layout().size() && !going.empty(); id = id.next()) {
    // Members are kept back, closest first, until those that are up and stay have all their writes.
    const RangeState& range = view.range(id);
    const auto keep_if_needed = [&](Member who, Sequence first) {
      if (first < range.first_among(stays)) going.erase(who);
    };
    for (const Member holder : range.holders) keep_if_needed(holder, kWholeLog);
    for (const Filler& filler : range.fillers) keep_if_needed(filler.member, filler.first);
    for (const Reserve& reserve : range.reserves) keep_if_needed(reserve.member, reserve.first);
    if (range.roster.exists()) keep_what_elections_need(view, id, stays, going);
  }
  return {going.begin(), going.end()};
}

bool is_held_by_seat(const View& view, Member leaver) {
  if (!view.is_current(leaver) || !view.is_seated(leaver) || view.is_sealed()) return false;
  const RankState& state = view.state(leaver.rank);
  return state.departure == Departure::kConfirmed && !state.was_out;
}

}  // namespace holdfast::core
