#include "protocol/membership/council/requests.h"

#include <algorithm>
#include <map>
#include <set>

#include "protocol/flow/timing.h"
#include "protocol/membership/view/release.h"
#include "protocol/membership/view/restoring.h"
#include "protocol/membership/view/thin_ranks.h"

namespace holdfast::core {
namespace {

// Every rank receives every change, so one that is large delays the urgent one behind it.
constexpr size_t kMaxPromotionsInChange = 1024;
constexpr size_t kMaxPromotionsBesideSuspensions = 256;  // Of those that are not urgent.
constexpr size_t kMostThinReports = 8192;
constexpr Duration kSpacingPerRank = std::chrono::microseconds(500);
constexpr Duration kLongestSpacing = seconds(1);
constexpr Duration kFirstRepeat = milliseconds(80);
constexpr Duration kLastRepeat = milliseconds(320);

template <class Item, class Valid>
void append(std::vector<Item>& into, std::vector<Item>& from, size_t bound, Valid valid) {
  for (Item& item : from) {
    if (into.size() < bound && valid(item)) into.push_back(std::move(item));
  }
}

// Of items with the same key, the last to arrive stays.
template <class Item, class Key, class Stale>
void prune_list(std::vector<Item>& items, Key key, Stale stale) {
  std::erase_if(items, stale);
  if (items.size() < 2) return;
  std::ranges::reverse(items);
  std::ranges::stable_sort(items, {}, key);
  const auto same = [&](const Item& one, const Item& other) {
    return std::invoke(key, one) == std::invoke(key, other);
  };
  items.erase(std::unique(items.begin(), items.end(), same), items.end());
}

bool is_moot(const Accusation& accusation, const View& view) {
  const auto up_since_before = [&](Member who) {
    return view.is_up(who) && view.state(who.rank).since <= accusation.epoch;
  };
  // A leaver's last step, which it may take while it is suspended.
  if (const Member who = accusation.accuser; accusation.dead && who == accusation.suspect) {
    return view.is_dead(who) || view.state(who.rank).since > accusation.epoch;
  }
  // The losing side of a partition accuses the winners, and its petitions arrive on healing. So an
  // accusation counts only if its accuser has been up ever since.
  if (!up_since_before(accusation.accuser) || view.is_dead(accusation.suspect)) return true;
  if (!view.is_up(accusation.suspect)) return !accusation.dead;
  return !up_since_before(accusation.suspect);
}

// A drain that was refused must not be granted after all, when a late copy of it finds that ranks
// have come back. So it lapses with each change of standing, and is asked for anew if still wanted.
bool is_moot(const Drain& drain, const View& view) {
  for (Rank rank; rank.value < view.layout().size(); rank = rank.next()) {
    if (view.state(rank).since > drain.epoch) return true;
  }
  return is_granted(drain, view) || !view.can_grant(drain);
}

// One about a queue or loss is repeated for as long as the job cannot spare the node, which may be
// for good.
bool has_urgent_complaints(const Requests& requests) {
  return std::ranges::any_of(requests.complaints,
                             [](const Complaint& each) { return !slows_whole_node(each.fault); });
}

void add_suspensions(Change& change, const std::vector<Accusation>& accusations, const View& view) {
  // Both ends of a cut link accuse each other, and only one has to go.
  std::set<Member> suspended;
  for (const Accusation& accusation : accusations) {
    if (accusation.accuser == accusation.suspect) suspended.insert(accusation.suspect);
  }
  std::set<Member> dead;
  for (const Accusation& accusation : accusations) {
    if (accusation.dead) dead.insert(accusation.suspect);
    if (suspended.contains(accusation.accuser)) continue;
    suspended.insert(accusation.suspect);
    if (!accusation.whole_node) continue;
    for (const Rank rank : view.layout().ranks_of(view.layout().node_of(accusation.suspect.rank))) {
      const bool was_up = view.is_up(rank) && view.state(rank).since <= accusation.epoch;
      if (was_up) suspended.insert(view.member(rank));
    }
  }
  change.dead.assign(dead.begin(), dead.end());
  std::ranges::set_difference(suspended, dead, std::back_inserter(change.silent));
}

}  // namespace

bool is_settled(const Join& join, const View& view) {
  return view.admission_of(join) != Admission::kAllowed ||
         (!join.confirmed && view.state(join.replaces.rank).claimant == join.nonce);
}

bool is_granted(const Drain& drain, const View& view) {
  return std::ranges::all_of(
      drain.members, [&](Member who) { return view.is_gone(who) || view.is_leaving(who.rank); });
}

bool is_empty(const Requests& requests) {
  return std::apply([](const auto&... lists) { return (lists.empty() && ...); }, requests.fields());
}

void merge(Requests& into, Requests&& from, const Layout& layout) {
  const size_t bound = size_t{4} * layout.size() + 64;
  const auto exists = [&](Member who) { return who.rank.value < layout.size(); };
  append(into.accusations, from.accusations, bound,
         [&](const Accusation& each) { return exists(each.suspect) && exists(each.accuser); });
  append(into.complaints, from.complaints, bound,
         [&](const Complaint& each) { return exists(each.suspect) && exists(each.accuser); });
  append(into.resumes, from.resumes, bound,
         [&](const ResumeRequest& each) { return exists(each.member); });
  append(into.finished, from.finished, bound, exists);
  append(into.exited, from.exited, bound, exists);
  append(into.stops, from.stops, bound, exists);
  append(into.seals, from.seals, bound, exists);
  append(into.lives, from.lives, bound, [](const GuestLife&) { return true; });
  append(into.thin, from.thin, kMostThinReports, [](const ThinState&) { return true; });
  std::ranges::copy_if(
      from.thin_ends, std::back_inserter(into.thin_ends),
      [](const ThinEnds& each) { return each.group <= kMaxRanks / ThinEnds::kRanks; });
  unite(into.thin_ends);
  append(into.saves, from.saves, bound, [](const SaveReport&) { return true; });
  append(into.leaves, from.leaves, bound, [&](const Leave& each) { return exists(each.member); });
  append(into.drains, from.drains, bound,
         [&](const Drain& each) { return std::ranges::all_of(each.members, exists); });
  append(into.sightings, from.sightings, bound,
         [&](const Sighting& each) { return exists(each.member); });
  append(into.loads, from.loads, bound, [&](const LoadReport& each) {
    return kind_of_share(each.share, layout.size()) != ShareKind::kEnd;
  });
  append(into.joins, from.joins, bound, [&](const Join& each) { return exists(each.replaces); });
  append(into.promotions, from.promotions, bound,
         [&](const Promotion& each) { return each.range.value < layout.size(); });
}

void prune(Requests& requests, const View& view) {
  prune_list(
      requests.accusations,
      [](const Accusation& each) { return std::tuple(each.suspect, each.dead, each.accuser); },
      [&](const Accusation& each) { return is_moot(each, view); });
  prune_list(
      requests.complaints,
      [](const Complaint& each) { return std::tuple(each.suspect, each.fault, each.accuser); },
      [&](const Complaint& each) {
        return is_moot({.suspect = each.suspect, .accuser = each.accuser, .epoch = each.epoch},
                       view);
      });
  prune_list(requests.resumes, &ResumeRequest::member, [&](const ResumeRequest& each) {
    const Rank rank = each.member.rank;
    return !view.is_current(each.member) || view.is_up(rank) || view.state(rank).since > each.epoch;
  });
  prune_list(requests.finished, std::identity{},
             [&](Member who) { return !view.is_current(who) || view.state(who.rank).finished; });
  prune_list(requests.exited, std::identity{}, [&](Member who) { return view.is_gone(who); });
  prune_list(requests.stops, std::identity{}, [&](Member) { return view.servers_stop(); });
  prune_list(requests.seals, std::identity{}, [&](Member) { return view.seals_for_good(); });
  prune_list(requests.lives, std::identity{},
             [&](const GuestLife& each) { return !view.has_yet_to_admit(each); });
  prune_list(
      requests.thin, [](const ThinState& each) { return each.member.rank; },
      [&](const ThinState& each) { return is_stale(each, view); });
  std::erase_if(requests.thin_ends, [&](const ThinEnds& each) { return is_stale(each, view); });
  prune_list(requests.saves, &SaveReport::sealed_in,
             [&](const SaveReport& each) { return !view.awaits(each); });
  prune_list(
      requests.loads, [](const LoadReport& each) { return std::pair(each.share, each.step); },
      [&](const LoadReport& each) { return is_stale(each, view.restore()); });
  const std::vector<Member> released = releasable(view, requests.leaves);
  prune_list(requests.leaves, &Leave::member, [&](const Leave& each) {
    if (each.step == Departure::kReleased) {
      return !std::ranges::binary_search(released, each.member) &&
             !is_held_by_seat(view, each.member);
    }
    return !view.is_current(each.member) || view.state(each.member.rank).departure >= each.step;
  });
  prune_list(requests.drains, &Drain::members,
             [&](const Drain& each) { return is_moot(each, view); });
  prune_list(requests.sightings, &Sighting::member, [&](const Sighting& each) {
    const RankState& state = view.state(each.member.rank);
    const bool awaits_restart = view.is_current(each.member) && state.is_drained_out();
    return (view.is_gone(each.member) && !awaits_restart) || view.is_up(each.member) ||
           state.finished || std::max(state.since, state.awaited_in) > each.epoch;
  });
  // A confirmation goes before a rival's claim, or two processes could undo each other for ever.
  prune_list(
      requests.joins, [](const Join& each) { return std::pair(each.replaces, !each.confirmed); },
      [&](const Join& each) { return is_settled(each, view); });
  prune_list(requests.promotions, &Promotion::range, [&](const Promotion& each) {
    return view.range(each.range).generation != each.generation;
  });
}

bool is_urgent(const Promotion& promotion, const View& view) {
  // Its primary waits for every learner until the generation rises, even for one that has failed.
  return promotion.is_lineup || !view.serves(promotion.range) ||
         !view.range(promotion.range).fillers.empty() ||
         std::ranges::any_of(promotion.holders, [&](Member who) { return !view.is_up(who); });
}

bool is_urgent(const Requests& requests, const View& view) {
  return !requests.accusations.empty() || has_urgent_complaints(requests) ||
         !requests.resumes.empty() || !requests.joins.empty() || !requests.seals.empty() ||
         std::ranges::any_of(requests.promotions,
                             [&](const Promotion& each) { return is_urgent(each, view); });
}

bool suspends_anyone(const Requests& requests, const View& view) {
  const auto suspends = [&](const Accusation& each) {
    return each.whole_node || view.is_up(each.suspect);
  };
  return has_urgent_complaints(requests) || std::ranges::any_of(requests.accusations, suspends);
}

Duration view_spacing(const Requests& requests, const View& view) {
  if (suspends_anyone(requests, view) || !requests.seals.empty()) return {};
  const Duration longest = std::min(kSpacingPerRank * view.layout().size(), kLongestSpacing);
  // One failure stops many ranges, whose requests can share a view.
  const auto stalls = [&](const Promotion& each) { return is_urgent(each, view); };
  if (std::ranges::any_of(requests.promotions, stalls) ||
      std::ranges::any_of(requests.resumes, &ResumeRequest::needed)) {
    return longest / 8;
  }
  const auto hands_over = [&](const Promotion& each) {
    return std::ranges::any_of(view.range(each.range).holders,
                               [&](Member who) { return view.is_leaving(who.rank); });
  };
  // Nobody waits for an ordinary promotion. Some process does for each of the others.
  const bool awaited =
      !requests.accusations.empty() || !requests.resumes.empty() || !requests.joins.empty() ||
      !requests.finished.empty() || !requests.leaves.empty() || !requests.loads.empty() ||
      !requests.saves.empty() || !requests.stops.empty() || !requests.exited.empty() ||
      !requests.drains.empty() || !requests.lives.empty() || !requests.thin.empty() ||
      !requests.thin_ends.empty() || std::ranges::any_of(requests.promotions, hands_over);
  return awaited ? longest / 4 : longest;
}

// A petition, a ballot's two phases and the view take about four round trips.
Duration repeat_after(uint32_t attempts, Duration slack) {
  return doubled(kFirstRepeat, attempts / 2, kLastRepeat) + slack_for(4, slack);
}

bool covers_part_of_a_domain(const std::vector<Accusation>& accusations, const View& view,
                             Epoch recent) {
  const Layout& layout = view.layout();
  std::map<DomainId, std::set<NodeId>> hit;
  for (const Accusation& each : accusations) {
    hit[layout.domain_of(each.suspect.rank)].insert(layout.node_of(each.suspect.rank));
  }
  for (const Rank rank : view.suspended()) {
    const auto domain = hit.find(layout.domain_of(rank));
    if (domain != hit.end() && view.state(rank).since >= recent) {
      domain->second.insert(layout.node_of(rank));
    }
  }
  return std::ranges::any_of(hit, [&](const auto& each) {
    return each.second.size() > 1 && each.second.size() < layout.nodes_in(each.first);
  });
}

Change change_for(const Requests& requests, const View& view) {
  Change change{.finished = requests.finished,
                .joins = requests.joins,
                .loads = requests.loads,
                .leaves = requests.leaves,
                .exited = requests.exited,
                .saves = requests.saves,
                .servers_stop = !requests.stops.empty()};
  change.drains = requests.drains;
  change.lives = requests.lives;
  change.thin = requests.thin;
  change.thin_ends = requests.thin_ends;
  change.seals_for_good = !requests.seals.empty();
  for (const Sighting& sighting : requests.sightings) change.sighted.push_back(sighting.member);
  add_suspensions(change, requests.accusations, view);
  for (const ResumeRequest& resume : requests.resumes) change.resumed.push_back(resume.member);
  const auto add_promotions = [&](bool urgent, size_t most) {
    for (const Promotion& promotion : requests.promotions) {
      if (change.promotions.size() >= most) return;
      if (is_urgent(promotion, view) == urgent) change.promotions.push_back(promotion);
    }
  };
  add_promotions(true, kMaxPromotionsInChange);
  add_promotions(false, requests.accusations.empty() ? kMaxPromotionsInChange
                                                     : kMaxPromotionsBesideSuspensions);
  return change;
}

}  // namespace holdfast::core
