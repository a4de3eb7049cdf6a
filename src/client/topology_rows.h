#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace holdfast::core {

// One line of a topology file that gives some hosts a domain.
struct TopologyRow {
  size_t line = 0;
  std::string hosts;  // A host list, not yet expanded.
  std::string domain;
};

// The rows of a table, or of Slurm's topology.conf; docs/topology.md has the forms. Throws
// std::invalid_argument, with a message that starts "line N: ".
std::vector<TopologyRow> topology_rows(std::string_view text);

}  // namespace holdfast::core
