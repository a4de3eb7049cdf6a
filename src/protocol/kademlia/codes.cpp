#include "protocol/kademlia/codes.h"

#include <algorithm>

#include "protocol/kademlia/odds.h"

namespace holdfast::core {
namespace {

constexpr uint32_t kCrashesPromised = 2;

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

uint32_t most_on_two_nodes(const Layout& layout, std::span<const Rank> keepers) {
  const auto nodes = two_largest_shares(keepers, [&](Rank rank) { return layout.node_of(rank); });
  return nodes[0] + nodes[1];
}

uint32_t most_in_a_domain(const Layout& layout, std::span<const Rank> keepers) {
  if (!has_domains(layout)) return 0;
  return two_largest_shares(keepers, [&](Rank rank) { return layout.domain_of(rank); })[0];
}

Keepers on_distinct_nodes(const Layout& layout, std::span<const Rank> ranks,
                          absl::FunctionRef<bool(Rank)> eligible) {
  Keepers keepers;
  for (const Rank rank : ranks) {
    const auto shares_node = [&](Rank other) {
      return layout.node_of(other) == layout.node_of(rank);
    };
    if (keepers.size() < kMostRows && eligible(rank) &&
        std::ranges::none_of(keepers, shares_node)) {
      keepers.push_back(rank);
    }
  }
  return keepers;
}

std::optional<CodeChoice> code_on(const Layout& layout, RangeId range, const Keepers& keepers) {
  const auto rows = static_cast<uint32_t>(keepers.size());
  // One more than a fault takes lets a put leave out its slowest keeper. A second, if the block
  // then takes no more than twice its size, lets a keeper fail with no rebuild.
  uint32_t parity = most_lost_to_a_fault(layout, keepers) + 1;
  if (2 * (parity + 1) <= rows) ++parity;
  parity = std::max(
      {parity, layout.margin_of(range) + 1, rows - std::min<uint32_t>(rows, kMostDataRows)});
  if (rows < parity + 2 || rows >= (rows - parity) * layout.copies()) return std::nullopt;
  return CodeChoice{{static_cast<uint8_t>(rows - parity), static_cast<uint8_t>(parity)}, keepers};
}

void drop_one_of_largest_domain(const Layout& layout, Keepers& keepers) {
  const auto domain_of = [&](Rank rank) { return layout.domain_of(rank); };
  const auto share_of = [&](Rank rank) {
    return std::ranges::count(keepers, domain_of(rank), domain_of);
  };
  keepers.erase(std::ranges::max_element(keepers, {}, share_of));
}

}  // namespace

bool has_domains(const Layout& layout) {
  return layout.domain_count() > 1 && layout.at_launch().domain_count() > 1;
}

bool is_one_fault(const Layout& layout, std::span<const Rank> ranks) {
  return std::ranges::all_of(ranks, [&](Rank rank) {
    return has_domains(layout) ? layout.domain_of(rank) == layout.domain_of(ranks.front())
                               : layout.node_of(rank) == layout.node_of(ranks.front());
  });
}

uint32_t most_lost_to_a_fault(const Layout& layout, std::span<const Rank> keepers) {
  return std::max(most_on_two_nodes(layout, keepers), most_in_a_domain(layout, keepers));
}

uint32_t margin_for_odds(const Layout& layout, uint32_t crew_size) {
  const uint32_t nodes = layout.node_count();
  const auto on_any_set = [&](uint32_t size, uint32_t hits) {
    return chance_of_hits(nodes, std::min({size, nodes, uint32_t{kMostRows}}), hits) *
           layout.crew_seats() / size;
  };
  // In a job that is nearly large enough for another copy, blocks get what the copies leave.
  const double left = kMostChanceOfLoss - on_any_set(layout.copies(), layout.copies());
  const double most = left > 0 ? std::min(left, kMostChanceOfBlockLoss) : kMostChanceOfBlockLoss;
  uint32_t margin = 0;
  while (on_any_set(crew_size, margin + 1) > most) ++margin;
  return margin;
}

Level level_of(const Layout& layout, uint32_t data_rows, std::span<const Rank> keepers) {
  const uint32_t on_two_nodes = most_on_two_nodes(layout, keepers);
  if (keepers.size() < data_rows + on_two_nodes) return Level::kCritical;
  if (keepers.size() < data_rows + most_in_a_domain(layout, keepers)) return Level::kUnsafe;
  // Keepers that restarts have put on one node die together, so they count as one.
  const size_t nodes = on_two_nodes == kCrashesPromised
                           ? keepers.size()
                           : on_distinct_nodes(layout, keepers, [](Rank) { return true; }).size();
  const uint32_t margin = layout.margin_of({keepers.front().value});
  return margin <= kCrashesPromised || nodes >= data_rows + margin ? Level::kFull : Level::kThin;
}

// A domain with more keepers than any other adds only parity with them. Where that is most of the
// cost, or leaves no code, the block does without some, so more nodes never give a worse code.
std::optional<CodeChoice> choose_code(const Layout& layout, RangeId range,
                                      absl::FunctionRef<bool(Rank)> eligible) {
  Keepers keepers = on_distinct_nodes(layout, layout.crew_of(range), eligible);
  std::optional<CodeChoice> best = code_on(layout, range, keepers);
  if (!has_domains(layout) ||
      (best && 2 * size_t{most_in_a_domain(layout, keepers)} <= keepers.size())) {
    return best;
  }
  while (!keepers.empty()) {
    drop_one_of_largest_domain(layout, keepers);
    std::optional<CodeChoice> fewer = code_on(layout, range, keepers);
    if (fewer && (!best || fewer->code.data >= best->code.data)) best = std::move(fewer);
  }
  return best;
}

std::optional<CodeChoice> leaner_code(const Layout& layout, RangeId range, CodeChoice usual) {
  const auto of_all = choose_code(layout, range, [](Rank) { return true; });
  ++usual.code.data;
  --usual.code.parity;
  if (!of_all || usual.code.data > of_all->code.data ||
      level_of(layout, usual.code.data, usual.keepers) < Level::kFull) {
    return std::nullopt;
  }
  return usual;
}

// Where a promised fault leaves no code, ranks need room for whole copies all the same, and that
// fault has every block rewritten. journal/coding.md has the figures.
bool codes_blocks(const Layout& layout, uint32_t asked_copies) {
  const auto outlasts_faults = [&](RangeId range) {
    const auto code_on_all = [&](absl::FunctionRef<bool(Rank)> eligible) {
      return code_on(layout, range, on_distinct_nodes(layout, layout.crew_of(range), eligible));
    };
    const auto choice = code_on_all([](Rank) { return true; });
    if (!choice) return false;
    const Keepers& keepers = choice->keepers;
    const auto outlasts_domain_of = [&](Rank lost) {
      const auto is_left = [&](Rank rank) {
        return layout.domain_of(rank) != layout.domain_of(lost);
      };
      return layout.domain_count() == 1 || code_on_all(is_left);
    };
    const auto outlasts_two_nodes = [&](Rank rank) {
      const NodeId node = layout.node_of(rank);
      return node != layout.node_of(keepers.front()) && node != layout.node_of(keepers.back());
    };
    return code_on_all(outlasts_two_nodes) && std::ranges::all_of(keepers, outlasts_domain_of);
  };
  return asked_copies == 0 && std::ranges::any_of(layout.distinct_crews(), outlasts_faults);
}

}  // namespace holdfast::core
