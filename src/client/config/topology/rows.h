// A reader for each form of topology file; docs/topology-files.md describes the forms. Each throws
// std::invalid_argument, with a message that starts "line N: ".
#pragma once

#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "client/config/topology/lines.h"

namespace holdfast::core {

inline constexpr size_t kMaxDomainBytes = 255;  // No job can use a longer name.

struct TopologyRow {
  size_t line = 0;
  std::string hosts;   // A host list, not yet expanded.
  std::string domain;  // Empty if another row has to give it.
};
using TopologyRows = std::vector<TopologyRow>;

// Slurm's topology.conf, or what `scontrol show topology` prints. Includes are found in `folder`.
bool is_slurm_conf(std::span<const TopologyLine> lines);
TopologyRows slurm_conf_rows(std::span<const TopologyLine> lines,
                             const std::filesystem::path& folder);

// Slurm's topology.yaml: the rows of each topology in it, the cluster's default first.
bool is_slurm_yaml(std::span<const TopologyLine> lines);
std::vector<TopologyRows> slurm_yaml_rows(const std::string& text);

TopologyRows table_rows(std::vector<TopologyLine> lines);

}  // namespace holdfast::core
