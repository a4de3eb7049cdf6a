#include "protocol/kademlia/budget.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <numeric>
#include <set>
#include <span>
#include <vector>

#include "protocol/kademlia/capacity.h"
#include "protocol/kademlia/codes.h"
#include "protocol/kademlia/placement.h"
#include "protocol/kademlia/price.h"

namespace holdfast::core {
namespace {

constexpr double kWithTables = 1.1;

bool any_rank(Rank /*rank*/) { return true; }

std::vector<std::vector<RangeId>> ranges_by_holder(const Layout& layout) {
  std::vector<std::vector<RangeId>> held(layout.size());
  for (RangeId range; range.value < layout.size(); range = range.next()) {
    for (const Rank holder : place(layout, range, any_rank)) {
      held[holder.value].push_back(range);
    }
  }
  return held;
}

// What each rank stores, in units of one range's keys and values.
class RankLoads {
 public:
  RankLoads(const Layout& layout, double coded_share)
      : layout_(layout),
        coded_share_(coded_share),
        held_(ranges_by_holder(layout)),
        data_rows_(layout.size()),
        at_launch_(layout.size()) {
    const auto add = [&](Rank rank, double load) { at_launch_[rank.value] += load; };
    for (const Rank rank : layout.by_id()) {
      const Rank first = layout.crew_of({rank.value}).front();
      data_rows_[rank.value] =
          rank == first ? add_fragments(first, any_rank, add) : data_rows_[first.value];
    }
    for (const Rank rank : layout.by_id()) {
      for (const RangeId range : held_[rank.value])
        add(rank, copied_share(data_rows_[range.value]));
    }
  }

  [[nodiscard]] const std::vector<double>& at_launch() const { return at_launch_; }
  // Of all the codes met so far. It is 1 if some crew kept whole copies.
  [[nodiscard]] uint32_t fewest_data_rows() const { return fewest_data_rows_; }

  // The most on any rank whose load changes. `lost` is sorted, and is nodes or the domain `down`. A
  // loss displaces no other holder, so only the lost ranks' ranges and crews are placed again.
  double fullest_without(std::span<const Rank> lost, std::optional<DomainId> down = {}) {
    const auto is_left = [&](Rank rank) { return !std::ranges::binary_search(lost, rank); };
    std::map<Rank, double> gains;
    const auto add = [&](Rank rank, double load) { gains[rank] += load; };
    const auto remove = [&](Rank rank, double load) { gains[rank] -= load; };
    std::map<RangeId, uint32_t> moved;  // With their data rows afterwards.
    std::set<Rank> crews;
    for (const Rank rank : lost) {
      for (const RangeId range : held_[rank.value]) moved.emplace(range, data_rows_[range.value]);
      crews.insert(layout_.crew_of({rank.value}).front());
    }
    for (const Rank first : crews) {
      const uint32_t before = add_fragments(first, any_rank, remove);
      const uint32_t after = add_fragments(first, is_left, add);
      if ((before == 1) == (after == 1)) continue;
      for (const Rank rank : layout_.crew_of({first.value})) moved[{rank.value}] = after;
    }
    for (const auto& [range, data_rows] : moved) {
      for (const Rank rank : place(layout_, range, is_left, down)) {
        add(rank, copied_share(data_rows));
        if (std::ranges::binary_search(held_[rank.value], range)) {
          remove(rank, copied_share(data_rows_[range.value]));
        }
      }
    }
    double most = 0;
    for (const auto& [rank, gain] : gains) most = std::max(most, at_launch_[rank.value] + gain);
    return most;
  }

 private:
  [[nodiscard]] double copied_share(uint32_t data_rows) const {
    return data_rows == 1 ? 1 : 1 - coded_share_;
  }

  // For all the ranges of a rank's crew. Returns their data rows, or 1 for whole copies.
  uint32_t add_fragments(Rank member, absl::FunctionRef<bool(Rank)> eligible,
                         absl::FunctionRef<void(Rank, double)> add) {
    const RangeId range{member.value};
    const auto choice = coded_share_ > 0 ? choose_code(layout_, range, eligible) : std::nullopt;
    const uint32_t data_rows = choice ? choice->code.data : 1;
    fewest_data_rows_ = std::min(fewest_data_rows_, data_rows);
    if (!choice) return data_rows;
    const auto ranges = static_cast<double>(layout_.crew_of(range).size());
    const uint64_t block = data_rows * kMostLoggedBytes;  // Its fragments need no padding.
    const Price price = price_of(block, layout_.copies(), choice->code);
    const double part = static_cast<double>(price.on_each) / static_cast<double>(block);
    for (const Rank keeper : choice->keepers) add(keeper, coded_share_ * ranges * part);
    return data_rows;
  }

  const Layout& layout_;
  const double coded_share_;
  const std::vector<std::vector<RangeId>> held_;
  std::vector<uint32_t> data_rows_;  // By range, at launch.
  std::vector<double> at_launch_;
  uint32_t fewest_data_rows_ = kMostDataRows;
};

// The most on any rank after the loss of a domain, or of one or two nodes. A large job has too many
// pairs to try, so there one of the two is among the nodes whose loss alone is worst.
double fullest_after_a_loss(const Layout& layout, RankLoads& loads) {
  constexpr uint32_t kRanksLostInPairs = 1 << 14;
  std::vector<std::vector<Rank>> nodes(layout.node_count());
  std::vector<std::vector<Rank>> domains(layout.domain_count());
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    nodes[layout.node_of(rank).value].push_back(rank);
    domains[layout.domain_of(rank).value].push_back(rank);
  }
  if (nodes.size() == 1) return 0;
  double most = 0;
  for (const std::vector<Rank>& lost : domains) {
    if (domains.size() == 1 || lost == nodes[layout.node_of(lost.front()).value]) continue;
    most = std::max(most, loads.fullest_without(lost, layout.domain_of(lost.front())));
  }
  std::vector<std::pair<double, size_t>> worst;
  for (size_t node = 0; node < nodes.size(); ++node) {
    worst.emplace_back(loads.fullest_without(nodes[node]), node);
  }
  std::ranges::sort(worst, std::greater{});
  most = std::max(most, worst.front().first);
  if (nodes.size() == 2) return most;
  const size_t firsts = std::clamp<size_t>(kRanksLostInPairs / layout.size(), 1, nodes.size());
  for (size_t first = 0; first < firsts; ++first) {
    for (size_t second = first + 1; second < nodes.size(); ++second) {
      std::vector<Rank> lost;
      std::ranges::merge(nodes[worst[first].second], nodes[worst[second].second],
                         std::back_inserter(lost));
      most = std::max(most, loads.fullest_without(lost));
    }
  }
  return most;
}

// The part of their budgets that as many equal nodes fill, if dealt evenly into as many domains.
double share_filled_if_even(const Layout& layout) {
  const uint32_t nodes = layout.node_count();
  const uint32_t ranks_per_node = layout.size() / nodes;
  std::vector<Site> sites = uniform_sites(nodes, ranks_per_node, 0);
  for (size_t rank = 0; rank < sites.size(); ++rank) {
    sites[rank].domain = std::to_string(rank / ranks_per_node * layout.domain_count() / nodes);
  }
  const auto held = ranges_by_holder(Layout(std::move(sites), layout.copies()));
  return layout.copies() /
         static_cast<double>(
             std::ranges::max_element(held, {}, &std::vector<RangeId>::size)->size());
}

double room_in(uint64_t budget) { return static_cast<double>(for_user_data(budget)) / kWithTables; }

// As Fill::bytes, if all values are coded blocks.
double fill_with_coded_blocks(const Layout& layout, std::span<const uint64_t> budgets) {
  const RankLoads loads(layout, 1);
  double bytes = HUGE_VAL;
  for (size_t rank = 0; rank < layout.size(); ++rank) {
    const double load = loads.at_launch()[rank];
    if (load > 0) bytes = std::min(bytes, room_in(budgets[rank]) * layout.size() / load);
  }
  return bytes;
}

}  // namespace

MemoryNeeds memory_needs(const Layout& layout, const Contents& contents) {
  constexpr double kChanceOfOverflow = 0.001;
  constexpr uint64_t kSample = 1000;
  if (contents.bytes == 0) return {};
  RankLoads loads(layout, contents.coded_bytes / contents.bytes);
  const double range_bytes = contents.bytes / layout.size();
  const std::vector<double>& at_launch = loads.at_launch();
  MemoryNeeds needs;
  needs.mean = range_bytes * std::reduce(at_launch.begin(), at_launch.end()) / layout.size();
  needs.fullest = range_bytes * std::ranges::max(at_launch);
  needs.after_a_loss = std::max(needs.fullest, range_bytes * fullest_after_a_loss(layout, loads));

  // Bernstein's inequality, for a sum of independent values or fragments of a bounded size.
  const double largest = std::max(contents.largest_value / loads.fewest_data_rows(),
                                  std::min<double>(contents.largest_value, kMostLoggedBytes));
  const double tail = largest * std::log(layout.size() / kChanceOfOverflow);
  const double excess = tail / 3 + std::sqrt(tail * tail / 9 + 2 * tail * needs.after_a_loss);
  const double usable = static_cast<double>(for_user_data(kSample)) / kSample;
  needs.budget = std::min(needs.after_a_loss + excess, contents.bytes) * kWithTables / usable;
  return needs;
}

Fill fill_of(const Layout& layout, std::span<const uint64_t> budgets) {
  constexpr double kMuchLess = 0.8;
  const std::vector<std::vector<RangeId>> held = ranges_by_holder(layout);
  Fill fill{.bytes = HUGE_VAL};
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    const double room = room_in(budgets[rank.value]);
    fill.even_bytes += room / layout.copies();
    if (held[rank.value].empty()) continue;
    const double bytes = room * layout.size() / static_cast<double>(held[rank.value].size());
    if (bytes < fill.bytes) fill = {bytes, rank, fill.even_bytes};
  }
  const double share = fill.bytes / fill.even_bytes;
  fill.is_uneven = share < kMuchLess && share < kMuchLess * share_filled_if_even(layout);
  return fill;
}

std::string describe_capacity(const Layout& layout, std::span<const uint64_t> budgets,
                              bool codes_blocks) {
  constexpr double kMiB = 1 << 20;
  const Fill fill = fill_of(layout, budgets);
  const auto safe = static_cast<double>(safe_capacity(layout, budgets));
  if (safe > 0 && safe / kWithTables <= fill.bytes) {
    return fmt::format(
        "this job stores at most {:.1f} MiB, so that its smallest nodes have room for a copy "
        "after any two others fail; give their ranks a larger HOLDFAST_MEMORY to store more",
        safe / kMiB);
  }
  if (!fill.is_uneven) return {};
  std::string line = fmt::format(
      "this job stores about {:.1f} MiB, which is {:.0f}% of what its budgets allow, as rank {} on "
      "node {:?} fills first",
      fill.bytes / kMiB, 100 * fill.bytes / fill.even_bytes, fill.first.value,
      layout.name_of(layout.node_of(fill.first)));
  if (codes_blocks) {
    const double bytes = fill_with_coded_blocks(layout, budgets);
    line += fmt::format(" ({:.1f} MiB if all values are over 128 KiB)",
                        (safe > 0 ? std::min(bytes, safe) : bytes) / kMiB);
  }
  return line +
         "; give all nodes equal numbers of ranks, all ranks equal memory, and all domains equal "
         "numbers of nodes";
}

}  // namespace holdfast::core
