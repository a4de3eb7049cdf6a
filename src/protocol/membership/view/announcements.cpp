#include "protocol/membership/view/announcements.h"

#include "protocol/membership/view/thin_ranks.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <map>
#include <set>

#include "base/plural.h"
#include "protocol/membership/view/rosters.h"

namespace holdfast::core {
namespace {

constexpr size_t kMostNamed = 8;

std::string named_list(std::string_view noun, std::span<const std::string> names) {
  const size_t shown = std::min(names.size(), kMostNamed);
  return fmt::format("{}{} {}{}", noun, names.size() > 1 ? "s" : "",
                     fmt::join(names.first(shown), ","),
                     shown < names.size() ? fmt::format(" and {} more", names.size() - shown) : "");
}

std::vector<Rank> ranks_in(std::span<const Member> members) {
  std::vector<Rank> ranks;
  for (const Member who : members) ranks.push_back(who.rank);
  return ranks;
}

// One failure can take two views. The second names all of it, so that a whole domain reads as one.
std::vector<Rank> with_earlier_part(std::span<const Member> members, const View& view) {
  const Layout& layout = view.layout();
  std::vector<Rank> ranks = ranks_in(members);
  std::set<NodeId> nodes;
  for (const Rank rank : ranks) nodes.insert(layout.node_of(rank));
  const auto is_up = [&](Rank rank) { return view.is_up(rank); };
  for (const NodeId node : nodes) {
    const std::vector<Rank>& mates = layout.ranks_of(node);
    if (std::ranges::none_of(mates, is_up)) ranks.insert(ranks.end(), mates.begin(), mates.end());
  }
  std::map<DomainId, size_t> nodes_hit;
  for (const NodeId node : nodes) ++nodes_hit[layout.domain_of(layout.ranks_of(node).front())];
  std::erase_if(nodes_hit, [](const auto& domain) { return domain.second < 2; });
  for (Rank rank; rank.value < layout.size() && !nodes_hit.empty(); rank = rank.next()) {
    if (is_up(rank)) nodes_hit.erase(layout.domain_of(rank));
  }
  std::ranges::copy_if(view.suspended(), std::back_inserter(ranks),
                       [&](Rank rank) { return nodes_hit.contains(layout.domain_of(rank)); });
  return ranks;
}

std::string_view describe_fault(PathFault fault) {
  if (fault == PathFault::kLate)
    return "messages queue for too long, or are delayed or lost, on the way to or from";
  if (fault == PathFault::kLoss) return "many packets are lost on the way to or from";
  return fault == PathFault::kCut ? "messages do not get through to or from"
                                  : "large packets are lost or slow to or from";
}

std::string_view remedy_for(PathFault fault) {
  return fault == PathFault::kLate ? "check its processor time and its link"
                                   : "check its link and MTU";
}

std::string describe_node(const Layout& layout, Rank rank) {
  return describe_ranks(layout, layout.ranks_of(layout.node_of(rank)));
}

std::string describe_bad_paths(const Change& change, PathFault fault, const View& view) {
  const Layout& layout = view.layout();
  std::vector<Rank> ranks;
  std::vector<Rank> peers;
  for (const auto& [who, path] : change.bad_paths) {
    if (path.fault != fault || !path.keeps_places) continue;
    ranks.push_back(who.rank);
    std::ranges::copy(layout.ranks_of(layout.node_of(path.peer)), std::back_inserter(peers));
  }
  if (ranks.empty()) return {};
  return fmt::format("now suspended, as {} {}: {}", describe_fault(fault),
                     describe_ranks(view, peers), describe_ranks(view, ranks));
}

// Leaves out those with bad paths, and the rest of a node that is named as dead.
std::vector<Member> only_silent(const Change& change, const View& view) {
  std::vector<Member> silent = change.silent;
  for (const auto& [who, path] : change.bad_paths) std::erase(silent, who);
  std::erase_if(silent, [&](Member who) {
    const NodeId node = view.layout().node_of(who.rank);
    const auto is_up = [&](Rank rank) { return view.is_up(rank); };
    const auto died_here = [&](Member each) {
      return view.layout().node_of(each.rank) == node && !view.is_leaving(each.rank);
    };
    return std::ranges::any_of(change.dead, died_here) &&
           std::ranges::none_of(view.layout().ranks_of(node), is_up);
  });
  return silent;
}

std::string describe_outage(const View& view, Outage outage) {
  const uint32_t ranges = view.layout().size();
  if (outage.lost > 0) {
    return fmt::format(
        "{} of {} ranges lost every copy: restart the job from a snapshot, or run `holdfast "
        "recover --reset-lost` to carry on without their keys",
        outage.lost, ranges);
  }
  if (outage.in_doubt > 0) {
    return fmt::format(
        "every holder of {} of {} ranges refuses connections; if they are dead and not behind a "
        "firewall, those keys are lost: say so with `holdfast recover --dead NODE...`",
        outage.in_doubt, ranges);
  }
  if (outage.undecidable > 0) {
    return fmt::format(
        "so many ranks are dead that nobody knows whether the remaining copies of {} of {} ranges "
        "have the latest writes; if those ranks cannot come back, restart the job from a snapshot, "
        "or run `holdfast recover --dead NODE... --accept-old-values`",
        outage.undecidable, ranges);
  }
  if (outage.unavailable == 0) return "every range serves again";
  return fmt::format(
      "{} of {} ranges are unavailable until their ranks are replaced or return; if that "
      "lasts and the nodes are gone for good, run `holdfast recover --dead NODE...`",
      outage.unavailable, ranges);
}

std::vector<Rank> drained_by(const Change& change, const View& view) {
  std::vector<Rank> drained;
  for (const Drain& drain : change.drains) {
    for (const Member who : drain.members) {
      if (view.is_current(who) && view.state(who.rank).drained) drained.push_back(who.rank);
    }
  }
  return drained;
}

void describe_thin_ranks(const Change& change, const View& view, std::vector<std::string>& parts) {
  std::map<std::string_view, std::vector<std::string>> news;
  for (const ThinState& report : change.thin) {
    const ThinState state = reported_state(view, report.member.rank);
    if (state.since != view.epoch() || state.finished) continue;
    news[state.standing == Standing::kDead     ? "now dead"
         : state.standing == Standing::kSilent ? "now suspended for silence"
                                               : "up at a new storer, or again"]
        .push_back(std::to_string(view.number_of(state.member.rank)));
  }
  for (const auto& [what, numbers] : news) {
    parts.push_back(fmt::format("{}: {}", what, named_list("thin rank", numbers)));
  }
}

}  // namespace

std::string describe_ranks(const Layout& layout, std::span<const Rank> ranks,
                           const Numbering& numbering) {
  std::map<DomainId, std::map<NodeId, std::set<Rank>>> grouped;
  for (const Rank rank : ranks) grouped[layout.domain_of(rank)][layout.node_of(rank)].insert(rank);
  const auto whole = [&](const auto& node) {
    return node.second.size() == layout.ranks_of(node.first).size();
  };
  std::vector<std::string> names;
  for (const auto& [domain, nodes] : grouped) {
    if (nodes.size() > 1 && nodes.size() == layout.nodes_in(domain) &&
        std::ranges::all_of(nodes, whole)) {
      names.push_back(fmt::format("domain {} ({} nodes)", layout.name_of(domain), nodes.size()));
      continue;
    }
    std::vector<std::string> whole_nodes;
    const bool own_domain = layout.name_of(domain) == layout.name_of(nodes.begin()->first);
    const std::string place = own_domain ? "" : " in " + layout.name_of(domain);
    for (const auto& node : nodes) {
      const std::string& name = layout.name_of(node.first);
      if (whole(node)) {
        whole_nodes.push_back(name);
        continue;
      }
      std::vector<std::string> numbers;
      for (const Rank rank : node.second)
        numbers.push_back(std::to_string(numbering.in_program(rank)));
      names.push_back(fmt::format("{} on {}{}", named_list("rank", numbers), name, place));
    }
    if (!whole_nodes.empty()) names.push_back(named_list("node", whole_nodes) + place);
  }
  if (names.size() > kMostNamed) {
    names.resize(kMostNamed);
    names.push_back(fmt::format("and more ({} in all)",
                                counted(std::set(ranks.begin(), ranks.end()).size(), "rank")));
  }
  std::string text = fmt::format("{}", fmt::join(names, ", "));
  // Names come from the user, and must not forge log lines or drive a terminal.
  std::ranges::replace_if(
      text, [](unsigned char byte) { return byte < ' ' || byte == '\x7f'; }, '?');
  return text;
}

Outage outage_of(const View& view) {
  Outage outage;
  const auto is_up = [&](Member who) { return view.is_up(who); };
  for (RangeId id; id.value < view.layout().size(); id = id.next()) {
    // A list that a recovery has shortened may yet turn out to have only the benched.
    const bool is_undecided =
        may_all_be_benched(view, id, is_up) || view.range(id).excuses_the_gone;
    if (view.serves_all(id) && !is_undecided) continue;
    ++outage.unavailable;
    if (view.has_only_dead_holders(id)) ++(view.has_lost_keys(id) ? outage.lost : outage.in_doubt);
    if (seems_undecidable(view, id)) ++outage.undecidable;
  }
  return outage;
}

std::vector<Rank> doubtful_holders(const View& view) {
  std::set<Rank> ranks;
  for (RangeId id; id.value < view.layout().size(); id = id.next()) {
    if (!view.has_only_dead_holders(id)) continue;
    const auto note = [&](Member who) {
      if (view.is_dead(who) && !view.is_gone(who)) ranks.insert(who.rank);
    };
    std::ranges::for_each(view.range(id).list(), note);
    std::ranges::for_each(view.range(id).reserves, note, &Reserve::member);
  }
  return {ranks.begin(), ranks.end()};
}

std::vector<Rank> doubtful_voters(const View& view) {
  std::set<Rank> ranks;
  for (RangeId id; id.value < view.layout().size(); id = id.next()) {
    if (!seems_undecidable(view, id) || is_undecidable(view, id)) continue;
    for (const Members& members : {view.range(id).voters(), view.range(id).roster.notaries}) {
      for (const Member who : members) {
        if (view.is_dead(who) && !view.is_gone(who)) ranks.insert(who.rank);
      }
    }
  }
  return {ranks.begin(), ranks.end()};
}

std::string describe_change(const Change& change, Outage before, const View& view) {
  std::vector<std::string> parts;
  const auto add = [&](std::string_view what, std::span<const Rank> ranks) {
    if (ranks.empty()) return;
    parts.push_back(fmt::format("{}: {}", what, describe_ranks(view, ranks)));
  };
  for (const PathFault fault : {PathFault::kCut, PathFault::kSlow, PathFault::kLate,
                                PathFault::kLoss, PathFault::kLargeCut}) {
    if (std::string part = describe_bad_paths(change, fault, view); !part.empty()) {
      parts.push_back(std::move(part));
    }
  }
  const std::vector<Member> silent = only_silent(change, view);
  add("now suspended for silence", with_earlier_part(silent, view));
  std::vector<Member> dead;
  std::vector<Member> left;
  std::ranges::partition_copy(change.dead, std::back_inserter(left), std::back_inserter(dead),
                              [&](Member who) { return view.is_leaving(who.rank); });
  std::vector<Rank> restarted;
  for (const Join& join : change.joins) {
    const RankState& state = view.state(join.replaces.rank);
    if (join.confirmed && state.nonce == join.nonce) restarted.push_back(join.replaces.rank);
  }
  std::vector<Rank> leaving;
  for (const Leave& leave : change.leaves) {
    if (leave.step == Departure::kAsked) leaving.push_back(leave.member.rank);
    if (view.is_current(leave.member) && view.state(leave.member.rank).is_drained_out()) {
      left.push_back(leave.member);
    }
  }
  add("being drained", drained_by(change, view));
  add("now dead", with_earlier_part(dead, view));
  add("back up", ranks_in(change.resumed));
  add("restarted empty", restarted);
  if (!view.closing()) add("leaving without close", leaving);
  add("now gone", ranks_in(left));
  for (const Recovery& recovery : change.recoveries) {
    add("declared dead by a recovery", recovery.dead);
    if (recovery.reset_lost) parts.emplace_back("any lost keys were erased");
  }
  describe_thin_ranks(change, view, parts);
  if (change.seals_for_good) parts.emplace_back("the job is being ended, and takes no more writes");
  const Outage after = outage_of(view);
  const bool ended = before.unavailable > 0 && after.unavailable == 0;
  if (ended || (after.unavailable > 0 && after != before && !parts.empty()) ||
      after.lost > before.lost || after.undecidable > before.undecidable) {
    parts.push_back(describe_outage(view, after));
  }
  if (parts.empty()) return {};
  return fmt::format("view {}: {}", view.epoch().value, fmt::join(parts, "; "));
}

std::string describe_kept(const View& view, Rank rank, BadPath path) {
  return fmt::format(
      "view {}: {} is not suspended, as ranges could not serve without it, though {} {}; {}",
      view.epoch().value, describe_node(view.layout(), rank), describe_fault(path.fault),
      describe_node(view.layout(), path.peer), remedy_for(path.fault));
}

std::string describe_failed_proof(const View& view, Rank rank, BadPath path) {
  return fmt::format("view {}: {} stays suspended while {} {}; check its link and MTU",
                     view.epoch().value, describe_node(view.layout(), rank),
                     describe_fault(path.fault), describe_node(view.layout(), path.peer));
}

std::string describe_deadlock(const View& view, std::span<const Member> unanswered) {
  return fmt::format(
      "view {}: no failure can be acted on, because {} of the council's {} do not answer: {}; if "
      "their nodes are gone for good, run `holdfast recover --dead NODE...`",
      view.epoch().value, unanswered.size(), counted(view.council().size(), "seat"),
      describe_ranks(view, ranks_in(unanswered)));
}

}  // namespace holdfast::core
