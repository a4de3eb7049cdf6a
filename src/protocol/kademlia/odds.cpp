#include "protocol/kademlia/odds.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>

#include "base/plural.h"
#include "protocol/kademlia/codes.h"
#include "protocol/kademlia/placement.h"

namespace holdfast::core {
namespace {

double choose(uint32_t from, uint32_t taken) {
  if (taken > from) return 0;
  double ways = 1;
  for (uint32_t i = 0; i < taken; ++i) ways = ways * (from - i) / (i + 1);
  return ways;
}

// Takes sets as independent. That is close for disjoint sets, and errs high where they overlap.
double chance_of_any(double each, uint32_t sets) { return 1 - std::pow(1 - each, sets); }

uint32_t largest_domain(const Layout& layout) {
  uint32_t nodes = 0;
  for (DomainId domain; domain.value < layout.domain_count(); domain = domain.next()) {
    nodes = std::max(nodes, layout.nodes_in(domain));
  }
  return nodes;
}

}  // namespace

double chance_of_hits(uint32_t nodes, uint32_t size, uint32_t least) {
  const uint32_t dead = five_percent_of(nodes);
  double ways = 0;
  for (uint32_t hits = least; hits <= size; ++hits) {
    ways += choose(dead, hits) * choose(nodes - dead, size - hits);
  }
  return std::min(ways / choose(nodes, size), 1.0);
}

uint32_t default_copies(uint32_t nodes) {
  uint32_t copies = 4;
  while (copies < kMaxCopies && copies <= nodes &&
         chance_of_any(chance_of_hits(nodes, copies, copies), nodes / copies) >=
             kMostChanceOfLoss) {
    ++copies;
  }
  return copies;
}

Odds odds_of(const Layout& layout) {
  const uint32_t nodes = layout.node_count();
  const uint32_t copies = layout.copies();
  std::vector<std::array<NodeId, kMaxCopies>> sets(layout.size());
  std::vector<uint32_t> held(layout.size());
  uint32_t most_in_domain = 0;
  for (RangeId range; range.value < layout.size(); range = range.next()) {
    const Placement holders = place(layout, range, [](Rank) { return true; });
    auto& set = sets[range.value];
    for (size_t i = 0; i < holders.size(); ++i) {
      set[i] = layout.node_of(holders[i]);
      ++held[holders[i].value];
      const auto together = std::ranges::count(holders, layout.domain_of(holders[i]),
                                               [&](Rank rank) { return layout.domain_of(rank); });
      most_in_domain = std::max(most_in_domain, static_cast<uint32_t>(together));
    }
    std::ranges::sort(set);
  }
  std::ranges::sort(sets);

  Odds odds;
  odds.replica_sets = static_cast<uint32_t>(std::unique(sets.begin(), sets.end()) - sets.begin());
  for (NodeId node; node.value < nodes; node = node.next()) {
    const auto fair = static_cast<double>(layout.ranks_of(node).size() * copies);
    uint32_t total = 0;
    for (const Rank rank : layout.ranks_of(node)) total += held[rank.value];
    if (total / fair > odds.fullest_node) {
      odds.fullest_node = total / fair;
      odds.fullest = node;
    }
  }
  odds.fullest_rank = static_cast<double>(std::ranges::max(held)) / copies;
  odds.dead_nodes = five_percent_of(nodes);
  odds.loss = chance_of_any(chance_of_hits(nodes, copies, copies), odds.replica_sets);
  const uint32_t spare = copies - std::min(copies, kHoldersToServe);
  odds.too_few = chance_of_any(chance_of_hits(nodes, copies, spare + 1), odds.replica_sets);
  odds.copies_after_domain_loss = copies - most_in_domain;
  // Two nodes outside the largest domain are too few to serve without it, and to lose both is to
  // be left with one domain.
  const bool spread = nodes - largest_domain(layout) >= kHoldersToServe;
  odds.outvotes_two_nodes = nodes >= 5 && (spread || layout.domain_count() == 1);
  odds.outvotes_domain = layout.domain_count() >= 3 && spread;
  return odds;
}

CodedOdds coded_odds_of(const Layout& layout, const Odds& odds) {
  std::map<Code, uint32_t> crews;
  for (const RangeId range : layout.distinct_crews()) {
    if (const auto choice = choose_code(layout, range, [](Rank) { return true; })) {
      ++crews[choice->code];
    }
  }
  CodedOdds coded{.loss = odds.loss, .loss_one_short = odds.loss};
  for (const auto& [code, count] : crews) {
    coded.codes.push_back(code);
    coded.least_parity = std::min<uint32_t>(coded.least_parity, code.parity);
    const uint32_t nodes = layout.node_count();
    coded.loss += chance_of_any(chance_of_hits(nodes, code.rows(), code.parity + 1), count);
    coded.loss_one_short += chance_of_any(chance_of_hits(nodes, code.rows(), code.parity), count);
  }
  std::ranges::stable_sort(coded.codes, std::greater{}, [&](Code code) { return crews[code]; });
  return coded;
}

std::string describe_codes(const std::vector<Code>& codes) {
  constexpr size_t kMostNamed = 3;
  std::string text;
  for (size_t i = 0; i < std::min(codes.size(), kMostNamed); ++i) {
    text += fmt::format("{}{}+{}", i == 0 ? "" : " or ", codes[i].data, codes[i].parity);
  }
  return codes.size() > kMostNamed ? text + " or others" : text;
}

std::string describe_chance(double chance) {
  if (chance <= 0) return "0";
  if (chance >= 0.01) return fmt::format("{:.0f}%", 100 * chance);
  const double step = std::pow(10, std::floor(std::log10(1 / chance)) - 1);
  return fmt::format("1 in {}",
                     fmt::group_digits(std::llround(std::floor(1 / chance / step) * step)));
}

std::string describe_survival(const Layout& layout, bool codes_blocks) {
  const uint32_t copies = layout.copies();
  if (copies == 1) return "1 copy on 1 rank: survives no failure";
  const Odds odds = odds_of(layout);
  const CodedOdds coded = codes_blocks ? coded_odds_of(layout, odds) : CodedOdds{};
  const std::string_view unit = layout.on_one_host() ? "rank" : "node";
  const bool grouped = layout.domain_count() < layout.node_count();

  std::string line = fmt::format("{} copies on {}", copies, counted(layout.node_count(), unit));
  if (layout.on_one_host()) line += " of one host";
  if (grouped) line += " in " + counted(layout.domain_count(), "domain");
  if (!coded.codes.empty()) line += ", with blocks coded as " + describe_codes(coded.codes);
  // After a failure or a pause, a range serves on fewer holders until it has been copied.
  const uint32_t always = std::min(copies, kHoldersToServe) - 1;
  line += ": data survives the loss of any " + counted(always, unit);
  // A put may leave out one keeper.
  const uint32_t at_best = std::min(copies, coded.least_parity) - 1;
  if (at_best > always) line += fmt::format(" ({} while all copies are in place)", at_best);
  if (grouped) {
    line += odds.copies_after_domain_loss > 0 ? " or any one domain" : ", but not of the domain";
  } else {
    line += layout.on_one_host() ? ", but not of the host" : "; no failure domains are known";
  }
  if (!odds.outvotes_two_nodes) {
    line += layout.node_count() < 5
                ? fmt::format("; losing half of the {}s needs `holdfast recover`", unit)
                : "; losing two nodes can need `holdfast recover`";
  }
  if (grouped && odds.copies_after_domain_loss > 0 && !odds.outvotes_domain) {
    line += "; losing a domain can need `holdfast recover`";
  }
  if (const double loss = std::max(odds.loss, coded.loss); loss > 0) {
    line += fmt::format("; chance of loss if a random 5% die at once: {}", describe_chance(loss));
  }
  return line;
}

}  // namespace holdfast::core
