#include "client/policy/health.h"

#include <algorithm>
#include <array>
#include <map>
#include <set>

#include "protocol/kademlia/codes.h"
#include "protocol/kademlia/odds.h"
#include "protocol/membership/view/announcements.h"
#include "protocol/membership/view/crew_image.h"

namespace holdfast::core {
namespace {

// The hardware to name to `recover`: ranks that are silent, and ranks that refuse connections and
// hold last copies. A whole domain or node is named if none of its ranks answers.
HealthReport silent_hardware(const Reading& now, const Safety& safety) {
  const Layout& layout = now.view->layout();
  std::vector<bool> node_answers(layout.node_count());
  std::vector<bool> domain_answers(layout.domain_count());
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    if (!now.answered[rank.value]) continue;
    node_answers[layout.node_of(rank).value] = true;
    domain_answers[layout.domain_of(rank).value] = true;
  }
  std::set<DomainId> domains;
  std::set<NodeId> nodes;
  std::set<NodeId> lone_nodes;
  std::vector<uint32_t> ranks;
  const std::vector<Rank> doubtful = doubtful_holders(*now.view);
  const bool lacks_fragments = safety.blocks().out_of_reach > 0;
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    if (now.answered[rank.value]) continue;
    const Member member = now.view->member(rank);
    const bool may_be_needed = std::ranges::binary_search(doubtful, rank) ||
                               (lacks_fragments && !now.view->is_gone(member));
    if (now.view->is_dead(member) && !may_be_needed) continue;
    const NodeId node = layout.node_of(rank);
    const DomainId domain = layout.domain_of(rank);
    if (node_answers[node.value]) {
      ranks.push_back(now.view->number_of(rank));
      continue;
    }
    nodes.insert(node);
    if (domain_answers[domain.value] || layout.nodes_in(domain) == 1) {
      lone_nodes.insert(node);
    } else {
      domains.insert(domain);
    }
  }
  const auto names_of = [&](const auto& ids) {
    std::vector<std::string> names;
    for (const auto id : ids) names.push_back(layout.name_of(id));
    return names;
  };
  return {{"nodes", names_of(nodes)},
          {"whole_domains", names_of(domains)},
          {"nodes_outside_those", names_of(lone_nodes)},
          {"ranks_on_other_nodes", ranks}};
}

HealthReport assess_ranks(const Reading& now) {
  const Layout& layout = now.view->layout();
  std::map<DomainId, std::vector<Rank>> down;
  for (const Rank rank : now.view->suspended()) down[layout.domain_of(rank)].push_back(rank);
  HealthReport domains = HealthReport::array();
  for (const auto& [domain, ranks] : down) {
    std::vector<uint32_t> silent;
    std::vector<uint32_t> dead;
    std::set<NodeId> node_ids;
    for (const Rank rank : ranks) {
      (now.view->state(rank).standing == Standing::kDead ? dead : silent)
          .push_back(now.view->number_of(rank));
      node_ids.insert(layout.node_of(rank));
    }
    std::vector<std::string> nodes;
    for (const NodeId node : node_ids) nodes.push_back(layout.name_of(node));
    domains.push_back(
        {{"domain", layout.name_of(domain)}, {"nodes", nodes}, {"silent", silent}, {"dead", dead}});
  }
  const size_t up = layout.size() - now.view->suspended().size();
  const auto answered =
      static_cast<size_t>(std::count(now.answered.begin(), now.answered.end(), true));
  return {{"up", up},
          {"down", layout.size() - up},
          {"not_answering", up - answered},
          {"down_by_domain", domains}};
}

HealthReport assess_thin_ranks(const View& view) {
  const Numbering& numbering = view.numbering();
  std::vector<uint32_t> down;
  for (const Rank rank : all_down_in(crew_image_of(view))) {
    if (numbering.is_thin(rank)) down.push_back(view.number_of(rank));
  }
  std::ranges::sort(down);
  return {{"ranks_per_node", numbering.per_node},
          {"storers_per_node", numbering.storers_per_node},
          {"up", numbering.thin_ranks() - down.size()},
          {"down", down}};
}

// A node with no domain counts as its own, which says nothing about the hardware that it shares.
bool domains_known(const Layout& layout) {
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    if (layout.site_of(rank).domain.empty()) return false;
  }
  return !layout.on_one_host();
}

const char* verdict_on(const Safety& safety) {
  constexpr std::array kNames{"safe", "degraded", "unavailable", "lost"};
  return kNames.at(static_cast<size_t>(safety.state()));
}

void assess_ranges(const Reading& now, const Safety& safety, HealthReport& health) {
  const View& view = *now.view;
  const Layout& layout = view.layout();
  std::set<NodeId> nodes_up;
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    if (now.answered[rank.value]) nodes_up.insert(layout.node_of(rank));
  }
  size_t benched = 0;
  size_t most_benched = 0;
  for (const NodeFigures& node : now.nodes) {
    benched += node.sum.benched_copies;
    most_benched = std::max<size_t>(most_benched, node.sum.most_benched);
  }
  uint32_t short_of_copies = 0;
  uint32_t in_one_domain = 0;
  uint32_t unavailable = 0;
  uint32_t filling = 0;
  uint32_t lost = 0;
  uint32_t refusing_values = 0;
  uint32_t below_floor = 0;
  size_t missing = 0;
  size_t fewest_copies = layout.copies();
  size_t fewest_domains = layout.copies();
  std::set<std::vector<NodeId>> replica_sets;
  for (RangeId range; range.value < layout.size(); range = range.next()) {
    Safety::Copies copies = safety.copies_of(range);
    filling += static_cast<uint32_t>(view.is_filling(range));
    lost += view.has_lost_keys(range) ? 1 : 0;
    refusing_values += view.stores_values(range) ? 0 : 1;
    below_floor += view.is_below_floor(range) ? 1 : 0;
    unavailable += copies.serves ? 0 : 1;
    short_of_copies += copies.is_short ? 1 : 0;
    in_one_domain += copies.is_in_one_domain ? 1 : 0;
    missing += layout.copies() - std::min<size_t>(copies.nodes.size(), layout.copies());
    // A survey does not say which ranges have benched a holder, so any may have that can.
    const size_t holders = std::max<size_t>(view.range(range).holders.size(), kHoldersToServe);
    const size_t lagging = std::min({most_benched, holders - kHoldersToServe, copies.nodes.size()});
    fewest_copies = std::min(fewest_copies, copies.nodes.size() - lagging);
    fewest_domains = std::min(fewest_domains, copies.domains);
    replica_sets.insert(std::move(copies.nodes));
  }
  const auto node_count = static_cast<uint32_t>(nodes_up.size());
  const uint32_t five_percent = five_percent_of(node_count);
  double chance =
      static_cast<double>(benched) * chance_of_hits(node_count, fewest_copies, fewest_copies);
  for (const auto& set : replica_sets) chance += chance_of_hits(node_count, set.size(), set.size());

  health["ranges"] = {{"short_of_copies", short_of_copies}, {"in_one_domain", in_one_domain},
                      {"unavailable", unavailable},         {"lost", lost},
                      {"refusing_values", refusing_values}, {"fewest_copies", fewest_copies},
                      {"missing_copies", missing}};
  health["ranges"]["filling"] = filling;
  health["ranges"]["refusing_writes"] = below_floor;
  const Outage outage = outage_of(view);
  health["ranges"]["in_doubt"] = outage.in_doubt;
  health["ranges"]["undecidable"] = outage.undecidable;
  health["survives"] = {
      {"nodes", std::max<size_t>(fewest_copies, 1) - 1},
      {"any_domain", domains_known(layout) && has_domains(layout) && fewest_domains >= 2},
      {"five_percent_nodes", five_percent},
      {"five_percent_loss_chance", std::min(chance, 1.0)}};
}

}  // namespace

HealthReport assess(const Reading& earlier, const Reading& now) {
  const Layout& layout = now.view->layout();
  const auto& council = now.view->council();
  const Safety safety = safety_in(now);
  HealthReport health{{"verdict", verdict_on(safety)}};
  health["job"] = {{"ranks", layout.size()},           {"nodes", layout.node_count()},
                   {"domains", layout.domain_count()}, {"copies", layout.copies()},
                   {"view", now.view->epoch().value},  {"closing", now.view->closing()}};
  health["job"]["restoring"] = now.view->restoring();
  health["job"]["domains_known"] = domains_known(layout);
  health["job"]["on_one_host"] = layout.on_one_host();
  health["ranks"] = assess_ranks(now);
  if (now.view->numbering().has_thin_ranks()) health["thin_ranks"] = assess_thin_ranks(*now.view);
  health["silent"] = silent_hardware(now, safety);
  health["council"] = {{"seats", council.size()},
                       {"up", std::ranges::count_if(council, [&](Member member) {
                          return now.view->is_up(member) && now.answered[member.rank.value];
                        })}};
  health["council"]["short_of_seats"] = safety.is_council_short();
  assess_ranges(now, safety, health);
  assess_blocks(now, safety, health);
  assess_figures(earlier, now, health);
  return health;
}

}  // namespace holdfast::core
