#include <fmt/format.h>
#include <yaml-cpp/yaml.h>

#include <algorithm>
#include <array>
#include <stdexcept>

#include "config/topology/rows.h"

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

// The value under `key`, which has to be of the given type. Null if there is none.
YAML::Node value_at(const YAML::Node& map, const char* key, YAML::NodeType::value type) {
  if (map.IsNull()) return {};
  if (!map.IsMap())
    throw YAML::Exception(map.Mark(), fmt::format("expected a key such as {}", key));
  const YAML::Node value = map[key];
  if (!value || value.IsNull()) return {};
  if (value.Type() == type) return value;
  throw YAML::Exception(value.Mark(), fmt::format("{} must be {}", key,
                                                  type == YAML::NodeType::Scalar ? "one value"
                                                  : type == YAML::NodeType::Map  ? "a mapping"
                                                                                 : "a list"));
}

TopologyRows rows_of_topology(const YAML::Node& topology) {
  TopologyRows rows;
  for (const PluginKeys& keys : kPluginKeys) {
    const YAML::Node plugin = value_at(topology, keys.plugin, YAML::NodeType::Map);
    for (const YAML::Node& group : value_at(plugin, keys.groups, YAML::NodeType::Sequence)) {
      const std::string name = value_at(group, keys.name, YAML::NodeType::Scalar).Scalar();
      if (name.empty())
        throw YAML::Exception(group.Mark(), fmt::format("{} is missing", keys.name));
      const auto add_nodes_of = [&](const YAML::Node& owner) {
        const YAML::Node nodes = value_at(owner, "nodes", YAML::NodeType::Scalar);
        if (nodes.Scalar().empty()) return;
        rows.push_back({static_cast<size_t>(nodes.Mark().line) + 1, nodes.Scalar(), name});
      };
      if (!value_at(group, "children", YAML::NodeType::Scalar).Scalar().empty()) continue;
      add_nodes_of(group);
      for (const YAML::Node& region : value_at(group, "regions", YAML::NodeType::Sequence)) {
        add_nodes_of(region);
      }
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
    const YAML::Node root = YAML::Load(text);
    if (!root.IsSequence()) throw YAML::Exception(root.Mark(), "expected a list of topologies");
    std::vector<TopologyRows> topologies;
    ptrdiff_t defaults = 0;
    for (const YAML::Node& topology : root) {
      const YAML::Node flag = value_at(topology, "cluster_default", YAML::NodeType::Scalar);
      const bool is_default = !flag.IsNull() && flag.as<bool>();
      topologies.insert(is_default ? topologies.begin() + defaults++ : topologies.end(),
                        rows_of_topology(topology));
    }
    if (std::ranges::all_of(topologies, &TopologyRows::empty)) {
      throw YAML::Exception(root.Mark(), "no tree, block, ring or torus3d topology has nodes");
    }
    return topologies;
  } catch (const YAML::Exception& error) {
    throw std::invalid_argument(
        fmt::format("line {}: {:?}; see Slurm's topology.yaml(5)", error.mark.line + 1, error.msg));
  }
}

}  // namespace holdfast::core
