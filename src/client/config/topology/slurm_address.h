#pragma once

#include <span>
#include <string>
#include <string_view>

namespace holdfast::core {

// The leaf switch, block, ring or torus in SLURM_TOPOLOGY_ADDR, such as "core.leaf3.nid042"; empty
// if the node is in none. `pattern` is SLURM_TOPOLOGY_ADDR_PATTERN, such as "switch.switch.node",
// and may be empty. `node_names` are the names that Slurm may have for the node, the likeliest
// first. Throws std::invalid_argument if the address cannot be read with certainty.
std::string domain_from_slurm(std::string_view address, std::string_view pattern,
                              std::span<const std::string> node_names);

}  // namespace holdfast::core
