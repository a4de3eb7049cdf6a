#include "protocol/kademlia/layout.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <stdexcept>

#include "base/placed_as.h"
#include "protocol/kademlia/codes.h"
#include "protocol/kademlia/copies.h"
#include "protocol/kademlia/groups.h"
#include "protocol/kademlia/mirrors.h"
#include "protocol/kademlia/node_groups.h"
#include "protocol/kademlia/odds.h"
#include "protocol/kademlia/scatter.h"

namespace holdfast::core {
namespace {

// A string that sorts as people expect: "n2" before "n10". Each number gets its length in front.
std::string natural_key(std::string_view name) {
  std::string key;
  while (!name.empty()) {
    const size_t digits = std::min(name.find_first_not_of("0123456789"), name.size());
    if (digits > 0) key += {'0', static_cast<char>(std::min<size_t>(digits, 127))};
    const size_t taken = std::max<size_t>(digits, 1);
    key += name.substr(0, taken);
    name.remove_prefix(taken);
  }
  return key;
}

struct PlacedMachine {
  std::string name;
  std::string_view domain;
  std::vector<Rank> ranks;
  std::pair<std::string, std::string> order;
};

// A node whose name is used again in another domain is another machine.
std::vector<PlacedMachine> machines_of(const Layout& layout) {
  std::vector<PlacedMachine> machines;
  absl::flat_hash_map<std::pair<std::string_view, std::string_view>, size_t> known;
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    const Site& site = layout.site_of(rank);
    const bool alone = layout.on_one_host() && site.node == layout.sites().front().node;
    const size_t index =
        alone ? machines.size()
              : known.try_emplace({site.node, site.domain}, machines.size()).first->second;
    if (index == machines.size()) {
      std::string name = alone ? fmt::format("{}/{}", site.node, rank.value) : site.node;
      std::pair order{natural_key(site.domain), natural_key(name)};
      machines.push_back({std::move(name), site.domain, {}, std::move(order)});
    }
    machines[index].ranks.push_back(rank);
  }
  std::ranges::sort(machines, {}, &PlacedMachine::order);
  return machines;
}

void check_one_domain_a_node(const std::vector<Site>& sites) {
  absl::flat_hash_map<std::string_view, size_t> first_rank;
  for (size_t rank = 0; rank < sites.size(); ++rank) {
    const size_t first = first_rank.try_emplace(sites[rank].node, rank).first->second;
    if (sites[first].domain == sites[rank].domain) continue;
    throw std::invalid_argument(fmt::format(
        "node {:?} is in domain {:?} for rank {} but in {:?} for rank {}; give all ranks of a "
        "node the same HOLDFAST_DOMAIN",
        sites[rank].node, sites[first].domain, first, sites[rank].domain, rank));
  }
}

template <class Unit>  // A node or a domain.
void take_usual_sizes(std::vector<Unit>& units, const std::vector<Unit>& at_launch) {
  absl::flat_hash_map<std::string_view, uint32_t> by_name;
  std::vector<uint32_t> sizes;
  for (const Unit& unit : at_launch) {
    by_name[unit.name] = unit.usual_ranks;
    sizes.push_back(unit.usual_ranks);
  }
  std::ranges::sort(sizes);
  for (Unit& unit : units) {
    unit.usual_ranks = by_name.try_emplace(unit.name, sizes[sizes.size() / 2]).first->second;
  }
}

// The place nearest the middle that cuts no section, else no crew, else no group, else the middle.
uint32_t fork_between(const IdOrder& order, uint32_t begin, uint32_t end) {
  const uint32_t middle = begin + (end - begin + 1) / 2;
  const std::vector<uint32_t>* starts = &order.group_starts;
  for (const auto* larger : {&order.crew_starts, &order.section_starts}) {
    if (*std::ranges::upper_bound(*larger, begin) < end) starts = larger;
  }
  const auto after = std::ranges::lower_bound(*starts, middle);
  const uint32_t above = *after;
  const uint32_t below = *(after - 1);
  if (below <= begin) return above < end ? above : middle;
  return above < end && above - middle <= middle - below ? above : below;
}

// One range for each distinct set of nodes that a crew has.
std::vector<RangeId> find_distinct_crews(const Layout& layout) {
  std::vector<RangeId> ranges;
  absl::flat_hash_set<std::vector<NodeId>> seen;
  for (size_t place = 0; place < layout.size();) {
    const RangeId range{layout.by_id()[place].value};
    std::vector<NodeId> nodes;
    for (const Rank rank : layout.crew_of(range)) nodes.push_back(layout.node_of(rank));
    place += nodes.size();
    std::ranges::sort(nodes);
    if (seen.insert(std::move(nodes)).second) ranges.push_back(range);
  }
  return ranges;
}

}  // namespace

Layout::Layout(std::vector<Site> sites, uint32_t copies)
    : sites_(std::make_shared<const std::vector<Site>>(std::move(sites))), ranks_(sites_->size()) {
  if (ranks_.empty()) throw std::invalid_argument("a job needs at least one rank");
  on_one_host_ = std::ranges::all_of(
      *sites_, [&](const Site& site) { return site.node == sites_->front().node; });
  if (!on_one_host_) check_one_domain_a_node(*sites_);
  number_hardware();
  arrange_for(choose_copies(*this, copies));
  // Uneven domains make more replica sets than the job's size tells, and each is a way to lose.
  while (copies == 0 && copies_ < std::min<uint32_t>(kMaxCopies, node_count()) &&
         odds_of(*this).loss >= kMostChanceOfLoss) {
    arrange_for(copies_ + 1);
  }
}

void Layout::arrange_for(uint32_t copies) {
  copies_ = copies;
  domain_share_ = domain_share_for(*this, copies_);
  mirrors_.reset();
  largest_block_.clear();
  smallest_block_.clear();
  IdOrder order = order_ranks(*this);
  by_id_ = order.ranks;
  node_groups_ = std::make_shared<const NodeGroups>(*this, order);
  forks_.assign(size(), {});
  root_ = {0, size(), assign_ids(order, 0, size(), 0, 0)};
  if (order.section_starts.size() > 2) mirrors_ = std::make_shared<const Mirrors>(*this, order);
  crew_starts_ = order.crew_starts;
  distinct_crews_ = find_distinct_crews(*this);
  crew_seats_ = 0;
  for (const RangeId range : distinct_crews_) crew_seats_ += crew_of(range).size();
  find_margins();
}

void Layout::find_margins() {
  margins_.clear();
  for (const RangeId range : distinct_crews_) {
    const auto [margin, is_new] = margins_.try_emplace(crew_of(range).size());
    if (is_new) margin->second = margin_for_odds(*this, margin->first);
  }
}

std::shared_ptr<const Layout> Layout::with_moves(const std::shared_ptr<const Layout>& layout,
                                                 std::vector<Move> moves) {
  if (moves == layout->moves_) return layout;
  auto moved = std::make_shared<Layout>(*layout);
  if (!moved->launch_) moved->launch_ = layout;
  moved->moves_ = std::move(moves);
  moved->number_hardware();
  moved->find_margins();
  take_usual_sizes(moved->domains_, moved->launch_->domains_);
  take_usual_sizes(moved->nodes_, moved->launch_->nodes_);
  moved->domain_share_ =
      std::max(moved->launch_->domain_share_,
               domain_share_for(*moved, std::min(moved->copies_, moved->node_count())));
  return moved;
}

const Site& Layout::site_of(Rank rank) const {
  const auto move = std::ranges::lower_bound(moves_, rank, {}, &Move::rank);
  return move != moves_.end() && move->rank == rank ? move->site : (*sites_)[rank.value];
}

void Layout::number_hardware() {
  nodes_.clear();
  domains_.clear();
  std::string_view last_domain;
  for (PlacedMachine& machine : machines_of(*this)) {
    if (machine.domain.empty()) {
      domains_.push_back({machine.name});
    } else if (machine.domain != last_domain) {
      domains_.push_back({std::string(machine.domain)});
    }
    last_domain = machine.domain;
    ++domains_.back().nodes;
    const auto ranks = static_cast<uint32_t>(machine.ranks.size());
    domains_.back().usual_ranks += ranks;
    for (const Rank rank : machine.ranks) {
      ranks_[rank.value].node = {node_count()};
      ranks_[rank.value].domain = {domain_count() - 1};
    }
    nodes_.push_back({std::move(machine.name), std::move(machine.ranks), ranks});
  }
}

// Halving by population, and not by fixed bit fields, keeps blocks of one depth nearly equal
// however uneven the job is. A block far smaller than its peers would draw a link from each of
// their ranks. Returns the block's fork.
uint32_t Layout::assign_ids(const IdOrder& order, uint32_t begin, uint32_t end, uint64_t prefix,
                            uint32_t bits) {
  if (bits == largest_block_.size()) {
    largest_block_.push_back(0);
    smallest_block_.push_back(size());
  }
  largest_block_[bits] = std::max(largest_block_[bits], end - begin);
  smallest_block_[bits] = std::min(smallest_block_[bits], end - begin);
  if (end - begin == 1) {
    RankEntry& entry = ranks_[by_id_[begin].value];
    entry.id = {prefix};
    entry.place = begin;
    return 0;
  }
  const uint32_t fork = fork_between(order, begin, end);
  const uint64_t upper = prefix | (uint64_t{1} << (63 - bits));
  forks_[fork] = {assign_ids(order, begin, fork, prefix, bits + 1),
                  assign_ids(order, fork, end, upper, bits + 1)};
  return fork;
}

uint32_t Layout::mirror(uint32_t place, Block own, Block other, uint32_t bits) const {
  if (mirrors_) return mirrors_->mirror(*this, place, own, other, bits);
  const uint32_t offset = place - own.begin;
  if (offset < other.size()) return other.begin + offset;
  const uint32_t first = scatter((uint64_t{own.begin} << 32) | other.begin, other.size());
  return other.begin + (first + offset) % other.size();
}

RangeId Layout::range_of(std::string_view key) const { return range_of(key, size()); }

RangeId Layout::range_of(std::string_view key, uint32_t job_size) {
  key = placed_as(key);
  return {static_cast<uint32_t>(XXH3_64bits(key.data(), key.size()) % job_size)};
}

std::span<const Rank> Layout::crew_of(RangeId range) const {
  const auto end = std::ranges::upper_bound(crew_starts_, place_of({range.value}));
  return std::span(by_id_).subspan(*(end - 1), *end - *(end - 1));
}

void Layout::walk(KademliaId target, absl::FunctionRef<bool(Rank)> visit) const {
  // The farther half at each depth of the current path. Bit n of `waiting` says that far[n] is
  // still to be visited. Zeroing the array would cost more than a short walk.
  std::array<std::array<uint32_t, 3>, 64> far;  // NOLINT(*-member-init)
  uint64_t waiting = 0;
  Block block = root_;
  uint32_t bits = 0;
  while (true) {
    for (; block.size() > 1; ++bits) {
      const bool upper = bit_of(target, bits);
      const Block other = half(block, !upper);
      far[bits] = {other.begin, other.end, other.fork};
      waiting |= uint64_t{1} << bits;
      block = half(block, upper);
    }
    if (!visit(by_id_[block.begin]) || waiting == 0) return;
    bits = std::bit_width(waiting);
    waiting ^= uint64_t{1} << (bits - 1);
    block = {far[bits - 1][0], far[bits - 1][1], far[bits - 1][2]};
  }
}

std::vector<Site> uniform_sites(uint32_t nodes, uint32_t ranks_per_node,
                                uint32_t nodes_per_domain) {
  std::vector<Site> sites;
  sites.reserve(size_t{nodes} * ranks_per_node);
  for (uint32_t node = 0; node < nodes; ++node) {
    const Site site{fmt::format("node{}", node),
                    nodes_per_domain == 0 ? "" : fmt::format("chassis{}", node / nodes_per_domain)};
    sites.insert(sites.end(), ranks_per_node, site);
  }
  return sites;
}

}  // namespace holdfast::core
