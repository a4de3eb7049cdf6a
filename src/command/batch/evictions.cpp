#include "command/batch/evictions.h"

#include <algorithm>

#include "command/launcher/job_view.h"
#include "protocol/membership/view/thin_ranks.h"

namespace holdfast::tools {
namespace {

using Move = core::LauncherMarks::Move;

void mark_all(const core::LauncherMarks& marks, const OldRanks& old, Move move) {
  for (const core::Member who : old.members) {
    marks.mark_moved(who.rank, core::life_name(old.launch, who.incarnation), move);
  }
}

bool is_evicted(const Roster& roster, const OldRanks& old) {
  return std::ranges::count(roster.evicted, old.node) > 0;
}

core::Member in_store(const core::View& view, core::Member launched) {
  return {view.numbering().in_store(launched.rank.value), launched.incarnation};
}

bool is_current(const core::View& view, core::Member who) {
  return view.numbering().is_thin(who.rank) ? core::reported_state(view, who.rank).member == who
                                            : view.is_current(who);
}

bool is_back(const core::View& view, const OldRanks& old) {
  return std::ranges::any_of(old.members, [&](core::Member launched) {
    const core::Member who = in_store(view, launched);
    return view.numbering().is_thin(who.rank) ? !core::present_state(view, who.rank).is_down()
                                              : view.is_up(who);
  });
}

std::vector<core::Member> storers_of(const core::View& view, const OldRanks& old) {
  std::vector<core::Member> storers;
  for (const core::Member launched : old.members) {
    const core::Member who = in_store(view, launched);
    if (!view.numbering().is_thin(who.rank)) storers.push_back(who);
  }
  return storers;
}

// As when its `open` has timed out, or its spare is lost. Only the old rank can then do the work.
bool may_lack_a_successor(const Roster& roster, const Evidence& evidence, const OldRanks& old) {
  return std::ranges::any_of(old.members, [&](core::Member who) {
    return std::ranges::any_of(roster.slots, [&](const Slot& slot) {
      if (!std::ranges::binary_search(slot.ranks, who.rank.value)) return false;
      const auto spare = evidence.nodes.find(slot.node);
      return spare == evidence.nodes.end() || spare->second != NodeHealth::kAnswering ||
             evidence.exit_codes.contains({false, who.rank.value, slot.moves});
    });
  });
}

void evict(Roster& roster, OldRanks& old) {
  if (!is_evicted(roster, old)) roster.evicted.push_back(old.node);
  old.may_run_on = false;
}

// An eviction counts as a crash, so each waits until the last has happened and is repaired.
bool may_evict(const Roster& roster, core::Endpoint& store, const core::ViewPtr& view,
               const OldRanks& next) {
  const auto is_going = [&](const OldRanks& old) {
    return is_evicted(roster, old) && is_back(*view, old);
  };
  if (!is_back(*view, next) || std::ranges::any_of(roster.old_ranks, is_going)) return false;
  // It has been evicted before, and recalled.
  if (std::ranges::count(roster.slots, next.node, &Slot::node) > 0) return false;
  const std::vector<core::Member> storers = storers_of(*view, next);
  if (view->numbering().has_thin_ranks() &&
      std::ranges::all_of(storers, [&](core::Member who) { return view->is_gone(who); })) {
    return true;  // Only thin ranks are left there.
  }
  const core::Safety safety = core::read_safety(store, view);
  if (!safety.can_lose(storers)) return false;
  if (safety.is_repaired()) return true;
  // In a full store no wait brings the missing copies.
  return safety.has_copy_to_spare_without(storers) &&
         safety.is_repaired(core::ranges_without_room(core::read_job(store, view)));
}

}  // namespace

void list_old_ranks(Roster& roster, const std::vector<Slot>& before, const StoreNews& store,
                    const core::LauncherMarks& marks) {
  for (size_t index = 0; index < before.size() && !store.members.empty(); ++index) {
    if (roster.slots[index].moves == before[index].moves) continue;
    OldRanks old{before[index].node, store.launch};
    for (const uint32_t rank : before[index].ranks) {
      if (std::ranges::count(roster.slots[index].done, rank) > 0) continue;
      old.members.push_back(store.members.at(rank));
      old.may_run_on |= store.silent.contains(rank) && !is_evicted(roster, old);
    }
    // If a spare is lost before its ranks have joined, these are still those of the first node.
    for (const OldRanks& listed : roster.old_ranks) {
      if (listed.launch != store.launch) continue;
      for (const core::Member who : listed.members) std::erase(old.members, who);
    }
    mark_all(marks, old, Move::kSpared);
    roster.old_ranks.push_back(std::move(old));
  }
}

void review_old_ranks(Roster& roster, const Evidence& evidence, core::Endpoint* store,
                      const core::LauncherMarks& marks) {
  const core::ViewPtr view = roster.old_ranks.empty() ? nullptr : view_of_job(store);
  if (!view) return;
  for (OldRanks& old : roster.old_ranks) {
    std::erase_if(old.members, [&](core::Member who) {
      return old.launch != view->plan().lineage.launch || !is_current(*view, in_store(*view, who));
    });
  }
  for (OldRanks& old : roster.old_ranks) {
    // While they are silent, the view alone decides whether their successors may replace them.
    const bool are_replaced = old.members.empty() && old.may_run_on;
    if (are_replaced ||
        (!may_lack_a_successor(roster, evidence, old) && may_evict(roster, *store, view, old))) {
      evict(roster, old);
    }
    mark_all(marks, old, is_evicted(roster, old) ? Move::kEvicted : Move::kSpared);
  }
  std::erase_if(roster.old_ranks, [](const OldRanks& old) { return old.members.empty(); });
}

}  // namespace holdfast::tools
