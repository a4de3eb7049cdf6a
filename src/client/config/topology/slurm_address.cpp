#include "client/config/topology/slurm_address.h"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "client/config/topology/rows.h"

namespace holdfast::core {
namespace {

size_t dots_in(std::string_view text) { return std::ranges::count(text, '.'); }

}  // namespace

// Slurm joins names with dots, and does not escape the dots within a name.
std::string domain_from_slurm(std::string_view address, std::string_view pattern,
                              std::span<const std::string> node_names) {
  const auto refusal = [&](std::string_view why) {
    return std::invalid_argument(fmt::format(
        "SLURM_TOPOLOGY_ADDR is {:?} and its pattern is {:?}, {}; set HOLDFAST_TOPOLOGY or "
        "HOLDFAST_DOMAIN",
        address, pattern, why));
  };
  if (address.empty() || pattern == "node") return "";

  std::string_view lowest = pattern;
  while (lowest.starts_with("switch.switch.")) lowest.remove_prefix(lowest.find('.') + 1);
  const bool known = lowest == "switch.node" || pattern == "block.node" ||
                     pattern == "ring:position.node" || pattern == "torus:x:y:z.node" ||
                     (pattern.empty() && address.find(':') == address.npos);
  if (!known) throw refusal("which is not that of a tree, block, ring or torus3d topology");
  if (dots_in(address) < dots_in(pattern)) throw refusal("which has more parts");

  // Take off the node's name.
  const auto name = std::ranges::find_if(node_names, [&](const std::string& candidate) {
    return address == candidate || address.ends_with("." + candidate);
  });
  if (name == node_names.end() && !pattern.empty() && dots_in(address) > dots_in(pattern)) {
    throw refusal("and without SLURMD_NODENAME it is unclear where the node's name starts");
  }
  const size_t node_start =
      name != node_names.end() ? address.size() - name->size() : address.rfind('.') + 1;
  std::string_view group = address.substr(0, std::max<size_t>(node_start, 1) - 1);

  // Take off its place in a ring or torus.
  for (auto colons = std::ranges::count(pattern, ':'); colons > 0; --colons) {
    if (group.find(':') == group.npos) throw refusal("which has more parts");
    group = group.substr(0, group.rfind(':'));
  }

  // Take off one part for each switch above the leaf. If their names have dots, some of that stays,
  // which does no harm: it is the same for all nodes of a leaf.
  const size_t above = pattern.empty() ? dots_in(group) : dots_in(pattern) - 1;
  for (size_t i = 0; i < above; ++i) group.remove_prefix(group.find('.') + 1);
  if (group.ends_with('.')) return "";  // Slurm leaves a level blank where a node has no switch.
  return std::string(group.substr(group.size() - std::min(group.size(), kMaxDomainBytes)));
}

}  // namespace holdfast::core
