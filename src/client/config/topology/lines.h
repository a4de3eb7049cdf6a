#pragma once

#include "client/config/topology/text.h"

namespace holdfast::core {

// A topology file's lines, without comments and blank lines. A CSV record that fits the header
// above it is one line, and has its cells. Any other text is read as a person would have typed it.
std::vector<TopologyLine> topology_lines(std::string_view text);

}  // namespace holdfast::core
