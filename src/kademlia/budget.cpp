#include "kademlia/budget.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <span>
#include <vector>

#include "kademlia/capacity.h"
#include "kademlia/placement.h"

namespace holdfast::core {
namespace {

constexpr double kWithTables = 1.1;

// A loss displaces no other holder, so only the ranges of the lost ranks are placed again.
uint32_t most_ranges_without(const Layout& layout, std::span<const Rank> lost,
                             std::span<const std::vector<RangeId>> held) {
  std::vector<RangeId> moved;
  for (const Rank rank : lost) {
    moved.insert(moved.end(), held[rank.value].begin(), held[rank.value].end());
  }
  std::ranges::sort(moved);
  moved.erase(std::unique(moved.begin(), moved.end()), moved.end());
  const auto is_left = [&](Rank rank) { return !std::ranges::binary_search(lost, rank); };
  std::optional<DomainId> down = layout.domain_of(lost.front());
  const auto is_on_another_node = [&](Rank rank) {
    return layout.node_of(rank) != layout.node_of(lost.front());
  };
  if (std::ranges::none_of(lost, is_on_another_node)) down.reset();
  std::map<Rank, uint32_t> gained;
  size_t most = 0;
  for (const RangeId range : moved) {
    for (const Rank rank : place(layout, range, is_left, down)) {
      const std::vector<RangeId>& own = held[rank.value];
      if (!std::ranges::binary_search(own, range)) {
        most = std::max(most, own.size() + ++gained[rank]);
      }
    }
  }
  return most;
}

std::vector<std::vector<RangeId>> ranges_by_holder(const Layout& layout) {
  std::vector<std::vector<RangeId>> held(layout.size());
  for (RangeId range; range.value < layout.size(); range = range.next()) {
    for (const Rank holder : place(layout, range, [](Rank) { return true; })) {
      held[holder.value].push_back(range);
    }
  }
  return held;
}

}  // namespace

uint32_t most_ranges_after_a_loss(const Layout& layout) {
  const std::vector<std::vector<RangeId>> held = ranges_by_holder(layout);
  std::vector<std::vector<Rank>> losses(layout.node_count() + layout.domain_count());
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    losses[layout.node_of(rank).value].push_back(rank);
    losses[layout.node_count() + layout.domain_of(rank).value].push_back(rank);
  }
  uint32_t most = std::ranges::max_element(held, {}, &std::vector<RangeId>::size)->size();
  for (const std::vector<Rank>& lost : losses) {
    if (lost.size() < layout.size()) most = std::max(most, most_ranges_without(layout, lost, held));
  }
  return most;
}

double budget_for(const Layout& layout, double data, double largest_value) {
  constexpr double kChanceOfOverflow = 0.001;
  constexpr uint64_t kSample = 1000;
  if (data == 0) return 0;
  const double mean = data * most_ranges_after_a_loss(layout) / layout.size();
  // Bernstein's inequality, for a sum of independent values of at most `largest_value` each.
  const double tail = largest_value * std::log(layout.size() / kChanceOfOverflow);
  const double excess = tail / 3 + std::sqrt(tail * tail / 9 + 2 * tail * mean);
  const double usable = static_cast<double>(for_user_data(kSample)) / kSample;
  return std::min(mean + excess, data) * kWithTables / usable;
}

Fill fill_of(const Layout& layout, std::span<const uint64_t> budgets) {
  const std::vector<std::vector<RangeId>> held = ranges_by_holder(layout);
  Fill fill{.bytes = HUGE_VAL};
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    const double room = static_cast<double>(for_user_data(budgets[rank.value])) / kWithTables;
    fill.even_bytes += room / layout.copies();
    if (held[rank.value].empty()) continue;
    const double bytes = room * layout.size() / static_cast<double>(held[rank.value].size());
    if (bytes < fill.bytes) fill = {bytes, rank, fill.even_bytes};
  }
  return fill;
}

std::string describe_capacity(const Layout& layout, std::span<const uint64_t> budgets) {
  constexpr double kMiB = 1 << 20;
  const Fill fill = fill_of(layout, budgets);
  const auto safe = static_cast<double>(safe_capacity(layout, budgets));
  if (safe > 0 && safe / kWithTables <= fill.bytes) {
    return fmt::format(
        "this job stores at most {:.1f} MiB, so that its smallest nodes have room for a copy "
        "after any two others fail; give their ranks a larger HOLDFAST_MEMORY to store more",
        safe / kMiB);
  }
  if (!fill.is_uneven()) return {};
  return fmt::format(
      "this job stores about {:.1f} MiB, which is {:.0f}% of what its budgets allow, as rank {} on "
      "node {:?} fills first; give all nodes equal numbers of ranks, all ranks equal memory, and "
      "all "
      "domains equal numbers of nodes",
      fill.bytes / kMiB, 100 * fill.bytes / fill.even_bytes, fill.first.value,
      layout.name_of(layout.node_of(fill.first)));
}

}  // namespace holdfast::core
