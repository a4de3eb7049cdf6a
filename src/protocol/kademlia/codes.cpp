#include "protocol/kademlia/codes.h"

#include <algorithm>

#include "protocol/kademlia/odds.h"

namespace holdfast::core {
namespace {

// How many of `keepers` the two units with the most have, the larger first.
std::array<uint32_t, 2> two_largest_shares(std::span<const Rank> keepers, auto unit_of) {
  absl::InlinedVector<uint32_t, kMostRows> units;
  for (const Rank rank : keepers) units.push_back(unit_of(rank).value);
  std::ranges::sort(units);
  std::array<uint32_t, 2> largest{};
  for (auto first = units.begin(); first != units.end();) {
    const auto share = static_cast<uint32_t>(std::upper_bound(first, units.end(), *first) - first);
    largest = {std::max(largest[0], share), std::clamp(share, largest[1], largest[0])};
    first += share;
  }
  return largest;
}

// As if every crew had this code, and one keeper missing.
bool is_too_risky(const Layout& layout, uint32_t rows, uint32_t parity) {
  return chance_of_hits(layout.node_count(), rows, parity) * layout.crew_seats() / rows >
         kMostChanceOfBlockLoss;
}

bool has_domains(const Layout& layout) {
  return layout.domain_count() > 1 && layout.at_launch().domain_count() > 1;
}

}  // namespace

bool is_one_fault(const Layout& layout, std::span<const Rank> ranks) {
  return std::ranges::all_of(ranks, [&](Rank rank) {
    return has_domains(layout) ? layout.domain_of(rank) == layout.domain_of(ranks.front())
                               : layout.node_of(rank) == layout.node_of(ranks.front());
  });
}

// Where whole copies use up most of the chance, blocks keep the part that codes are chosen for.
bool keeps_the_odds(const Layout& layout, uint32_t rows, uint32_t spare) {
  const uint32_t nodes = layout.node_count();
  const uint32_t copies = layout.copies();
  const double of_copies = chance_of_hits(nodes, copies, copies) * layout.crew_seats() / copies;
  const double of_blocks =
      chance_of_hits(nodes, rows, spare + 1) * static_cast<double>(layout.distinct_crews().size());
  return of_blocks <= std::max(kMostChanceOfLoss - of_copies, kMostChanceOfBlockLoss);
}

uint32_t most_lost_to_a_fault(const Layout& layout, std::span<const Rank> keepers) {
  const auto nodes = two_largest_shares(keepers, [&](Rank rank) { return layout.node_of(rank); });
  if (!has_domains(layout)) return nodes[0] + nodes[1];
  const auto domain_of = [&](Rank rank) { return layout.domain_of(rank); };
  return std::max(nodes[0] + nodes[1], two_largest_shares(keepers, domain_of)[0]);
}

std::optional<CodeChoice> choose_code(const Layout& layout, RangeId range,
                                      absl::FunctionRef<bool(Rank)> eligible) {
  Keepers keepers;
  for (const Rank rank : layout.crew_of(range)) {
    const auto shares_node = [&](Rank other) {
      return layout.node_of(other) == layout.node_of(rank);
    };
    if (keepers.size() < kMostRows && eligible(rank) &&
        std::ranges::none_of(keepers, shares_node)) {
      keepers.push_back(rank);
    }
  }
  const auto rows = static_cast<uint32_t>(keepers.size());
  // One more than a fault takes lets a put leave out its slowest keeper. A second, if the block
  // then takes no more than twice its size, lets a keeper fail with no rebuild.
  uint32_t parity = most_lost_to_a_fault(layout, keepers) + 1;
  if (2 * (parity + 1) <= rows) ++parity;
  while (parity < rows && (rows - parity > kMostDataRows || is_too_risky(layout, rows, parity))) {
    ++parity;
  }
  if (rows < parity + 2 || rows >= (rows - parity) * layout.copies()) return std::nullopt;
  return CodeChoice{{static_cast<uint8_t>(rows - parity), static_cast<uint8_t>(parity)},
                    std::move(keepers)};
}

std::optional<CodeChoice> leaner_code(const Layout& layout, RangeId range, CodeChoice usual) {
  const auto of_all = choose_code(layout, range, [](Rank) { return true; });
  ++usual.code.data;
  --usual.code.parity;
  if (!of_all || usual.code.data > of_all->code.data ||
      !survives_faults(layout, usual.code.data, usual.keepers)) {
    return std::nullopt;
  }
  return usual;
}

// Where a promised fault leaves no code, ranks need room for whole copies all the same, and that
// fault has every block rewritten. journal/coding.md has the figures.
bool codes_blocks(const Layout& layout, uint32_t asked_copies) {
  const auto outlasts_faults = [&](RangeId range) {
    const auto choice = choose_code(layout, range, [](Rank) { return true; });
    if (!choice) return false;
    const Keepers& keepers = choice->keepers;
    const auto outlasts_domain_of = [&](Rank lost) {
      const auto is_left = [&](Rank rank) {
        return layout.domain_of(rank) != layout.domain_of(lost);
      };
      return layout.domain_count() == 1 || choose_code(layout, range, is_left);
    };
    const auto outlasts_two_nodes = [&](Rank rank) {
      const NodeId node = layout.node_of(rank);
      return node != layout.node_of(keepers.front()) && node != layout.node_of(keepers.back());
    };
    return choose_code(layout, range, outlasts_two_nodes) &&
           std::ranges::all_of(keepers, outlasts_domain_of);
  };
  return asked_copies == 0 && std::ranges::any_of(layout.distinct_crews(), outlasts_faults);
}

}  // namespace holdfast::core
