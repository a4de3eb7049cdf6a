#include "testing/harness/faults/fault.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <stdexcept>

#include "protocol/kademlia/placement.h"
#include "testing/harness/load/workload.h"

namespace holdfast::harness {
namespace {

using Choice = Victims::Choice;
using core::NodeId;
using core::Rank;

constexpr std::array<std::string_view, 9> kKindNames = {
    "kill", "power", "pause", "partition", "mute", "deafen", "cut", "saturate", "slow"};
constexpr std::array<std::string_view, 8> kChoiceNames = {"node",    "domain",  "rank",  "random",
                                                          "percent", "council", "group", "all"};
constexpr double kLongestSeconds = 1e7;

// Removes and returns what comes before the first `separator`, or all of `text`.
std::string_view take_until(std::string_view& text, char separator) {
  const std::string_view head = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), head.size() + 1));
  return head;
}

template <class Number>
Number parse_number(std::string_view text) {
  Number number{};
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), number);
  if (error != std::errc{} || end != text.data() + text.size()) {
    throw std::invalid_argument(fmt::format("{:?} is not a number", text));
  }
  return number;
}

core::Duration parse_seconds(std::string_view text) {
  const auto seconds = parse_number<double>(text);
  if (!(seconds >= 0 && seconds <= kLongestSeconds)) {
    throw std::invalid_argument(fmt::format("{} seconds is out of range", text));
  }
  return std::chrono::round<core::Duration>(std::chrono::duration<double>(seconds));
}

template <class Enum>
Enum parse_name(std::string_view text, std::span<const std::string_view> names) {
  const auto found = std::ranges::find(names, text);
  if (found == names.end()) {
    throw std::invalid_argument(fmt::format("{:?} is not one of {}", text, fmt::join(names, ", ")));
  }
  return static_cast<Enum>(found - names.begin());
}

Victims parse_victims(std::string_view text) {
  Victims victims{parse_name<Choice>(take_until(text, '='), kChoiceNames), {}};
  while (!text.empty()) victims.numbers.push_back(parse_number<uint32_t>(take_until(text, ',')));
  if (victims.numbers.empty() != (victims.choice == Choice::kAll)) {
    throw std::invalid_argument("every choice of victims but \"all\" takes a number");
  }
  if (victims.numbers.size() > 1 && victims.choice > Choice::kRanks) {
    throw std::invalid_argument("only node, domain and rank take a list");
  }
  return victims;
}

void add_named(Choice choice, uint32_t number, const core::Layout& layout,
               std::vector<NodeId>& nodes) {
  const size_t before = nodes.size();
  for (Rank rank; rank.value < layout.size(); rank = rank.next()) {
    const uint32_t own = choice == Choice::kNodes     ? layout.node_of(rank).value
                         : choice == Choice::kDomains ? layout.domain_of(rank).value
                                                      : rank.value;
    if (own == number) nodes.push_back(layout.node_of(rank));
  }
  if (nodes.size() == before) {
    throw std::invalid_argument(fmt::format("the job has no {} {}; they count from 0",
                                            kChoiceNames.at(static_cast<size_t>(choice)), number));
  }
}

// The nodes that the victims name, or that they are drawn from.
std::vector<NodeId> candidates(const Victims& victims, const core::Layout& layout,
                               std::span<const core::Member> council, Random& random) {
  std::vector<NodeId> nodes;
  if (victims.choice == Choice::kCouncil) {
    for (const core::Member member : council) nodes.push_back(layout.node_of(member.rank));
  } else if (victims.choice == Choice::kGroup) {
    const core::RangeId range{static_cast<uint32_t>(random.below(layout.size()))};
    for (const Rank rank : core::place(layout, range, [](Rank) { return true; })) {
      nodes.push_back(layout.node_of(rank));
    }
  } else if (victims.choice > Choice::kRanks) {
    for (NodeId node; node.value < layout.node_count(); node = node.next()) nodes.push_back(node);
  } else {
    for (const uint32_t number : victims.numbers) add_named(victims.choice, number, layout, nodes);
  }
  std::ranges::sort(nodes);
  nodes.erase(std::unique(nodes.begin(), nodes.end()), nodes.end());
  return nodes;
}

}  // namespace

std::string_view name_of(FaultKind kind) { return kKindNames.at(static_cast<size_t>(kind)); }

Fault parse_fault(std::string_view text) try {
  std::string_view rest = text;
  Fault fault;
  fault.kind = parse_name<FaultKind>(take_until(rest, ':'), kKindNames);
  fault.victims = parse_victims(take_until(rest, '@'));
  fault.at = parse_seconds(take_until(rest, '+'));
  if (!rest.empty()) fault.length = parse_seconds(rest);
  if (fault.kind == FaultKind::kSlow && fault.length == core::Duration{}) {
    throw std::invalid_argument("\"slow\" needs a length");
  }
  return fault;
} catch (const std::invalid_argument& error) {
  throw std::invalid_argument(fmt::format(
      "bad fault {:?}: {}. Write KIND:VICTIMS@SECONDS[+SECONDS], such as pause:node=3@10+20", text,
      error.what()));
}

std::string to_string(const Fault& fault) {
  const auto seconds = [](core::Duration time) { return static_cast<double>(time.count()) / 1e6; };
  const Victims& victims = fault.victims;
  std::string text = fmt::format("{}:{}", name_of(fault.kind),
                                 kChoiceNames.at(static_cast<size_t>(victims.choice)));
  if (victims.choice != Choice::kAll) text += fmt::format("={}", fmt::join(victims.numbers, ","));
  text += fmt::format("@{}", seconds(fault.at));
  if (fault.length.count() > 0) text += fmt::format("+{}", seconds(fault.length));
  return text;
}

std::vector<NodeId> choose(const Victims& victims, const core::Layout& layout,
                           std::span<const core::Member> council, std::span<const NodeId> gone,
                           uint64_t seed) {
  Random random(Random::mix(seed));
  std::vector<NodeId> nodes = candidates(victims, layout, council, random);
  if (victims.choice <= Choice::kRanks) return nodes;
  std::erase_if(nodes, [&](NodeId node) { return std::ranges::count(gone, node) > 0; });
  if (victims.choice == Choice::kAll) return nodes;

  uint64_t count = victims.numbers.at(0);
  if (victims.choice == Choice::kPercent) count = (count * layout.node_count() + 99) / 100;
  if (count > nodes.size()) {
    throw std::invalid_argument(fmt::format(
        "a fault asks for {} nodes, and only {} are left to draw from", count, nodes.size()));
  }
  for (size_t drawn = 0; drawn < count; ++drawn) {
    std::swap(nodes[drawn], nodes[drawn + random.below(nodes.size() - drawn)]);
  }
  nodes.resize(count);
  std::ranges::sort(nodes);
  return nodes;
}

}  // namespace holdfast::harness
