#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "client/config/topology/rows.h"
#include "client/config/topology/yaml_document.h"

namespace holdfast::core {
namespace {

// The keys of one of Slurm's topology plugins. A flat topology has no groups.
struct PluginKeys {
  const char* plugin;
  const char* groups;
  const char* name;
};
constexpr auto kPluginKeys = std::to_array<PluginKeys>({{"tree", "switches", "switch"},
                                                        {"block", "blocks", "block"},
                                                        {"ring", "rings", "ring"},
                                                        {"torus3d", "toruses", "name"}});

TopologyRows rows_of_topology(const YamlNode& topology) {
  TopologyRows rows;
  for (const PluginKeys& keys : kPluginKeys) {
    for (const YamlNode& group : topology.mapping(keys.plugin).list(keys.groups)) {
      const std::string name = group.scalar(keys.name).text();
      if (name.empty()) group.refuse(fmt::format("{} is missing", keys.name));
      const auto add_nodes_of = [&](const YamlNode& owner) {
        const YamlNode nodes = owner.scalar("nodes");
        if (!nodes.text().empty()) rows.push_back({nodes.line(), nodes.text(), name});
      };
      if (!group.scalar("children").text().empty()) continue;
      add_nodes_of(group);
      std::ranges::for_each(group.list("regions"), add_nodes_of);
    }
  }
  return rows;
}

}  // namespace

// Each topology is an item of a list, and has the key "topology".
bool is_slurm_yaml(std::span<const TopologyLine> lines) {
  return std::ranges::any_of(lines, [](const TopologyLine& line) {
    const size_t key = line.text.find_first_not_of(" -[{\"'");
    return key != 0 && key != std::string::npos &&
           (line.text.compare(key, 9, "topology:") == 0 ||
            line.text.compare(key, 10, "topology\":") == 0);
  });
}

std::vector<TopologyRows> slurm_yaml_rows(const std::string& text) {
  try {
    YamlDocument document(text);
    const YamlNode root = document.root();
    if (!root.is_list()) root.refuse("expected a list of topologies");
    std::vector<TopologyRows> topologies;
    ptrdiff_t defaults = 0;
    for (const YamlNode& topology : root.items()) {
      const bool is_default = topology.scalar("cluster_default").is_true();
      topologies.insert(is_default ? topologies.begin() + defaults++ : topologies.end(),
                        rows_of_topology(topology));
    }
    if (std::ranges::all_of(topologies, &TopologyRows::empty)) {
      root.refuse("no tree, block, ring or torus3d topology has nodes");
    }
    return topologies;
  } catch (const YamlError& error) {
    throw std::invalid_argument(fmt::format("line {}: {:?}; see Slurm's topology.yaml(5)",
                                            error.line, std::string_view(error.what())));
  }
}

}  // namespace holdfast::core
