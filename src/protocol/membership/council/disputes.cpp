#include "protocol/membership/council/disputes.h"

#include <algorithm>
#include <map>
#include <set>

#include "protocol/membership/view/leavers.h"

namespace holdfast::core {
namespace {

// One node's word is not enough: its own port may be what is slow.
constexpr size_t kNodesToCallSlow = 2;
// So many nodes on each side, and half of each domain, make a cut one between two domains.
constexpr size_t kNodesToCallDomainsCut = 3;

constexpr uint32_t kRecentViews = 64;

using Nodes = std::set<NodeId>;

// What suspending some nodes would do to the ranges.
enum class Harm : uint8_t {
  kNone,
  kStall,   // Some would fall below the floor, and have to be filled.
  kOutage,  // Some could not be copied.
};

class Disputes {
 public:
  Disputes(const std::vector<Complaint>& complaints, const View& view, Change& change)
      : view_(view),
        layout_(view.layout()),
        change_(change),
        open_(complaints),
        up_(layout_.size()) {
    for (Rank rank; rank.value < layout_.size(); rank = rank.next())
      up_[rank.value] = view.is_up(rank);
    for (const auto* members : {&change.silent, &change.dead}) {
      for (const Member who : *members) up_[who.rank.value] = false;
    }
    for (const Rank rank : view.suspended()) {
      const std::optional<BadPath>& path = view.state(rank).bad_path;
      if (!path || !is_between_two(path->fault) || path->peer.value >= layout_.size()) continue;
      out_because_of_[layout_.node_of(path->peer)].insert(layout_.node_of(rank));
    }
    for (RangeId range; range.value < layout_.size(); range = range.next()) {
      for (const Member holder : view.range(range).list())
        ranges_on_[node_of(holder)].push_back(range);
      if (!view.range(range).reserves.empty()) with_reserves_.push_back(range);
    }
    for (const Complaint& each : complaints) {
      if (each.suspect_is_vital) vital_.insert(node_of(each.suspect));
      if (each.accuser_is_vital) vital_.insert(node_of(each.accuser));
    }
    drop_settled();
  }

  std::vector<Complaint> settle() {
    settle_cut_domains();
    settle_slow_nodes();
    while (settle_a_cut_node()) {
    }
    std::ranges::copy_if(open_, std::back_inserter(borne_), is_cut);
    return borne_;
  }

 private:
  static bool is_cut(const Complaint& complaint) { return is_between_two(complaint.fault); }
  [[nodiscard]] NodeId node_of(Member who) const { return layout_.node_of(who.rank); }
  [[nodiscard]] DomainId domain_of(NodeId node) const {
    return layout_.domain_of(layout_.ranks_of(node).front());
  }

  [[nodiscard]] size_t ranks_down_in(DomainId domain) const {
    const auto is_in = [&](Rank rank) { return layout_.domain_of(rank) == domain; };
    return std::ranges::count_if(view_.suspended(), is_in) +
           std::ranges::count_if(change_.silent, is_in, &Member::rank);
  }

  // The nodes that are suspended for a cut to `node`, and so would return if that went.
  [[nodiscard]] Nodes out_because_of(NodeId node) const {
    const auto found = out_because_of_.find(node);
    return found == out_because_of_.end() ? Nodes{} : found->second;
  }

  [[nodiscard]] Sequence first_on(RangeId range, absl::FunctionRef<bool(Rank)> counts) const {
    return view_.range(range).first_among(
        [&](Member who) { return view_.is_current(who) && counts(who.rank); });
  }

  [[nodiscard]] Harm harm_to(RangeId range, absl::FunctionRef<bool(Rank)> stays,
                             absl::FunctionRef<bool(Rank)> will_be_up) const {
    const auto is_left = [&](Member who) { return view_.is_current(who) && stays(who.rank); };
    Members left;
    std::ranges::copy_if(view_.range(range).list(), std::back_inserter(left), is_left);
    if (left.empty() || first_on(range, stays) > view_.lost_before(range)) {
      return Harm::kOutage;
    }
    if (view_.meets_floor(left)) return Harm::kNone;
    return suffice_for_list(view_, range, will_be_up) ? Harm::kStall : Harm::kOutage;
  }

  [[nodiscard]] Harm harm_of(const Nodes& nodes) const {
    const auto stays = [&](Rank rank) {
      return up_[rank.value] && !nodes.contains(layout_.node_of(rank));
    };
    // A reserve is on no list, but may have the only copy of the older rows.
    const auto loses_rows = [&](RangeId range) {
      return first_on(range, stays) > first_on(range, [&](Rank rank) { return up_[rank.value]; });
    };
    if (std::ranges::any_of(with_reserves_, loses_rows)) return Harm::kOutage;
    Nodes returning;
    for (const NodeId node : nodes) returning.merge(out_because_of(node));
    std::erase_if(returning, [&](NodeId node) { return nodes.contains(node); });
    const auto will_be_up = [&](Rank rank) {
      return stays(rank) ||
             (view_.state(rank).bad_path && returning.contains(layout_.node_of(rank)));
    };
    // A node that leavers must hand over to would return at once.
    const auto will_take_roles = [&](Rank rank) {
      return will_be_up(rank) && !view_.is_leaving(rank);
    };
    const auto could_take_roles = [&](Rank rank) {
      return will_take_roles(rank) || (up_[rank.value] && !view_.is_leaving(rank));
    };
    if (!suffice_for_list(view_, {0}, will_take_roles) &&
        suffice_for_list(view_, {0}, could_take_roles)) {
      return Harm::kOutage;
    }
    Harm harm = Harm::kNone;
    for (const NodeId node : nodes) {
      const auto ranges = ranges_on_.find(node);
      if (ranges == ranges_on_.end()) continue;
      for (const RangeId range : ranges->second) {
        harm = std::max(harm, harm_to(range, stays, will_be_up));
      }
    }
    return harm;
  }

  // Whether there is other evidence against the node: it is partly out, was lately, or is called
  // slow.
  [[nodiscard]] bool is_troubled(NodeId node) const {
    const auto has_failed = [&](Rank rank) {
      const uint32_t since = view_.state(rank).since.value;
      return !up_[rank.value] || (since > 0 && since + kRecentViews > view_.epoch().value);
    };
    const auto calls_it_slow = [&](const Complaint& each) {
      return !is_cut(each) && node_of(each.suspect) == node;
    };
    return std::ranges::any_of(layout_.ranks_of(node), has_failed) ||
           std::ranges::any_of(open_, calls_it_slow);
  }

  [[nodiscard]] bool is_needed_more(NodeId node, NodeId other) const {
    return vital_.contains(node) && !vital_.contains(other);
  }

  // A sound node is spared if its one cut can be ended at a troubled one.
  [[nodiscard]] bool is_spared(NodeId node, const std::map<NodeId, Rank>& peers) const {
    const NodeId peer = peers.begin()->first;
    return peers.size() == 1 && out_because_of(node).empty() && !is_troubled(node) &&
           is_troubled(peer) && !is_needed_more(peer, node) && harm_of({peer}) != Harm::kOutage;
  }

  void suspend(NodeId node, BadPath path) {
    for (const Rank rank : layout_.ranks_of(node)) {
      if (!up_[rank.value]) continue;
      up_[rank.value] = false;
      change_.silent.push_back(view_.member(rank));
      change_.bad_paths.emplace_back(view_.member(rank), path);
    }
  }

  void drop_settled() {
    std::erase_if(open_, [&](const Complaint& each) {
      return !up_[each.suspect.rank.value] || !up_[each.accuser.rank.value];
    });
  }

  // For each node that is at one end of a cut, a rank on each node at the other ends.
  [[nodiscard]] std::map<NodeId, std::map<NodeId, Rank>> cuts() const {
    std::map<NodeId, std::map<NodeId, Rank>> found;
    for (const Complaint& each : open_) {
      if (!is_cut(each)) continue;
      found[node_of(each.suspect)][node_of(each.accuser)] = each.accuser.rank;
      found[node_of(each.accuser)][node_of(each.suspect)] = each.suspect.rank;
    }
    return found;
  }

  // If most cuts lie between two domains, one of them goes whole. Ranges survive that, but not the
  // loss of nodes on both sides; and its other nodes are cut too, though no write has shown it yet.
  void settle_cut_domains() {
    struct Side {
      Nodes nodes;
      size_t cuts = 0;
      Rank peer;
    };
    std::map<std::pair<DomainId, DomainId>, Side> sides;
    size_t ends = 0;
    for (const auto& [node, peers] : cuts()) {
      for (const auto& [peer_node, peer] : peers) {
        Side& side = sides[{domain_of(node), domain_of(peer_node)}];
        side.nodes.insert(node);
        side.peer = peer;
        ++side.cuts;
        ++ends;
      }
    }
    const auto is_wide = [&](DomainId domain, DomainId other) {
      const size_t nodes = layout_.nodes_in(domain);
      const size_t least =
          std::max(nodes / 2, std::clamp<size_t>(nodes, 2, kNodesToCallDomainsCut));
      return sides.at({domain, other}).nodes.size() >= least;
    };
    std::optional<std::tuple<Harm, int64_t, Nodes, Rank>> best;
    for (const auto& [domains, side] : sides) {
      const auto [domain, other] = domains;
      if (domain == other || 4 * side.cuts <= ends) continue;
      if (!is_wide(domain, other) || !is_wide(other, domain)) continue;
      Nodes nodes;
      int64_t ranks_up = 0;
      for (Rank rank; rank.value < layout_.size(); rank = rank.next()) {
        if (layout_.domain_of(rank) != domain || !up_[rank.value]) continue;
        nodes.insert(layout_.node_of(rank));
        ++ranks_up;
      }
      std::tuple choice(harm_of(nodes), ranks_up, nodes, side.peer);
      if (!best || choice < *best) best = std::move(choice);
    }
    if (!best || std::get<Harm>(*best) == Harm::kOutage) return;
    for (const NodeId node : std::get<Nodes>(*best))
      suspend(node, {std::get<Rank>(*best), PathFault::kCut});
    drop_settled();
  }

  // By suspect, and then by accuser.
  using Reports = std::map<NodeId, std::map<NodeId, Complaint>>;

  void for_each_out_as_slow(absl::FunctionRef<void(Rank, BadPath)> visit) const {
    const auto visit_if_slow = [&](Rank rank, const std::optional<BadPath>& path) {
      if (path && path->fault != PathFault::kCut && path->peer.value < layout_.size()) {
        visit(rank, *path);
      }
    };
    for (const Rank rank : view_.suspended()) visit_if_slow(rank, view_.state(rank).bad_path);
    for (const auto& [who, path] : change_.bad_paths) visit_if_slow(who.rank, path);
  }

  [[nodiscard]] bool are_in_one_domain(const Reports::mapped_type& accusers) const {
    return std::ranges::all_of(accusers, [&](const auto& each) {
      return domain_of(each.first) == domain_of(accusers.begin()->first);
    });
  }

  // A slow path between two domains has each side accuse the other. Ranges survive the loss of one
  // side, so a node is spared if only one domain accuses it, and that has begun to go for the same.
  [[nodiscard]] bool is_on_the_side_that_stays(NodeId node,
                                               const Reports::mapped_type& accusers) const {
    const DomainId other = domain_of(accusers.begin()->first);
    bool has_begun = false;
    for_each_out_as_slow([&](Rank rank, BadPath path) {
      has_begun = has_begun || (layout_.domain_of(rank) == other &&
                                layout_.domain_of(path.peer) == domain_of(node));
    });
    return other != domain_of(node) && are_in_one_domain(accusers) && has_begun;
  }

  // Where half of the nodes are slow, that is the job's speed.
  [[nodiscard]] bool can_lose_another_slow_node() const {
    Nodes out;
    for_each_out_as_slow([&](Rank rank, BadPath) { out.insert(layout_.node_of(rank)); });
    return 2 * (out.size() + 1) < layout_.node_count();
  }

  // A slow node still serves, so it is never worth a range's availability. A lossy node's ranges do
  // not serve as it is, so it is worth a stall if each can be copied from a sound node.
  [[nodiscard]] bool can_do_without(NodeId node, PathFault fault, const Reports& reports) const {
    const auto is_sound = [&](Rank rank) {
      return up_[rank.value] && !reports.contains(layout_.node_of(rank));
    };
    const auto has_sound_copy = [&](RangeId range) {
      return first_on(range, is_sound) == kWholeLog;
    };
    const Harm harm = harm_of({node});
    return harm == Harm::kNone || (harm == Harm::kStall && fault == PathFault::kLoss &&
                                   std::ranges::all_of(ranges_on_.at(node), has_sound_copy));
  }

  // Once the slow nodes that are out have been replaced, the ranges can do without another.
  void give_places_away() {
    for (const Rank rank : view_.suspended()) {
      const RankState& state = view_.state(rank);
      if (!state.bad_path || !state.keeps_its_places()) continue;
      const std::pair given(view_.member(rank),
                            BadPath{state.bad_path->peer, state.bad_path->fault, false});
      if (std::ranges::count(change_.bad_paths, given) == 0) change_.bad_paths.push_back(given);
    }
  }

  // A node that several domains call slow has a bad port of its own, behind which any peer may seem
  // slow. So its word does not count against a node with fewer accusers.
  [[nodiscard]] Reports credible_reports() const {
    Reports all;
    for (const Complaint& each : open_) {
      if (!is_cut(each)) all[node_of(each.suspect)][node_of(each.accuser)] = each;
    }
    Reports credible = all;
    for (const auto& [node, accusers] : all) {
      if (are_in_one_domain(accusers)) continue;
      for (auto& [suspect, others] : credible) {
        if (all.at(suspect).size() < accusers.size()) others.erase(node);
      }
    }
    std::erase_if(credible, [](const auto& each) { return each.second.empty(); });
    return credible;
  }

  void settle_slow_nodes() {
    const Reports reports = credible_reports();
    for (const auto& [node, accusers] : reports) {
      const auto tells_of_loss = [](const auto& each) {
        return each.second.fault == PathFault::kLoss;
      };
      const Complaint& first = std::ranges::max_element(accusers, {}, tells_of_loss)->second;
      // Two nodes that accuse each other, and that nobody else does, have a slow path between them.
      const auto back = reports.find(node_of(first.accuser));
      const bool is_pair = accusers.size() == 1 && back != reports.end() &&
                           back->second.size() == 1 && back->second.contains(node);
      if (is_pair ? !up_[first.accuser.rank.value] : accusers.size() < kNodesToCallSlow) continue;
      if (is_on_the_side_that_stays(node, accusers)) continue;
      if (is_pair && is_needed_more(node, back->first)) continue;
      if (can_do_without(node, first.fault, reports) && can_lose_another_slow_node()) {
        suspend(node, {first.accuser.rank, is_pair ? PathFault::kLargeCut : first.fault});
      } else {
        borne_.push_back(first);
        if (harm_of({node}) == Harm::kStall && can_lose_another_slow_node()) give_places_away();
      }
    }
    drop_settled();
  }

  // Takes the node that ends the most cuts, where a stall counts as one and a half against it.
  // Complaints may come one at a time, so the cuts that keep others out count too. In a
  // tie it keeps to a domain that has lost ranks already, and then believes the accuser.
  // A node that blocks need goes only if no other can: it still serves its fragments, and they can
  // be rewritten only once the cut holds up no range.
  bool settle_a_cut_node() {
    std::optional<std::tuple<bool, int64_t, size_t, bool, NodeId, Rank>> best;
    for (const auto& [node, peers] : cuts()) {
      const Harm harm = harm_of({node});
      if (harm == Harm::kOutage || is_spared(node, peers)) continue;
      const bool is_suspect = std::ranges::any_of(
          open_, [&, node = node](const Complaint& each) { return node_of(each.suspect) == node; });
      const std::tuple choice(!vital_.contains(node),
                              2 * (std::ssize(peers) + std::ssize(out_because_of(node))) -
                                  (harm == Harm::kStall ? 3 : 0),
                              ranks_down_in(domain_of(node)), is_suspect, node,
                              peers.begin()->second);
      if (!best || choice > *best) best = choice;
    }
    if (!best) return false;
    const NodeId node = std::get<NodeId>(*best);
    const bool is_whole_cut = std::ranges::any_of(open_, [&](const Complaint& each) {
      return each.fault == PathFault::kCut &&
             (node_of(each.suspect) == node || node_of(each.accuser) == node);
    });
    suspend(node, {std::get<Rank>(*best), is_whole_cut ? PathFault::kCut : PathFault::kLargeCut});
    drop_settled();
    return true;
  }

  const View& view_;
  const Layout& layout_;
  Change& change_;
  std::vector<Complaint> open_;
  std::vector<Complaint> borne_;
  std::vector<bool> up_;  // By rank, once `change_` is applied.
  std::map<NodeId, std::vector<RangeId>> ranges_on_;
  std::vector<RangeId> with_reserves_;
  Nodes vital_;
  std::map<NodeId, Nodes> out_because_of_;
};

}  // namespace

std::vector<Complaint> settle_disputes(const std::vector<Complaint>& complaints, const View& view,
                                       Change& change) {
  if (complaints.empty()) return {};
  return Disputes(complaints, view, change).settle();
}

bool must_be_borne(const Complaint& complaint, const View& view) {
  Change change;
  return !settle_disputes({complaint}, view, change).empty();
}

}  // namespace holdfast::core
